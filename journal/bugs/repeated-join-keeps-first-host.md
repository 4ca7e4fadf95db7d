# A join that was repeated with another host or zone kept the first

- **Found by:** A model tester, reading the code.
- **How it showed:** The join succeeded, and the node had the address or the zone that had been corrected.
- **Cause:** A repeat was known by its name and key alone.
- **Fix:** It is refused, with what the first attempt was granted.
- **Cost:** None.
- **Test:** `TestAJoinThatIsRepeatedElsewhereIsRefused`.
