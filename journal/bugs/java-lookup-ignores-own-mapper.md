# A Java lookup spelled its bound with another mapper

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A `Date` was saved as text and looked up as a number, so nothing was found.
- **Cause:** `Lookup` converted its bounds before it had met a client.
- **Fix:** The client's mapper spells them when the lookup is made.
- **Cost:** If that mapper saves a number or a boolean as text, a lookup of one could mean either, and is refused.
- **Test:** `MappersTest.aLookupFindsWhatTheMapperSaved`.
