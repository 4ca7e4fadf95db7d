# A long reason made a small unit too large

- **Found by:** A model tester.
- **How it showed:** With a reason of 4,000 bytes, none of a unit's 901 one-byte records was reverted.
- **Cause:** The reason and the key counted towards the 3 MiB, for each key.
- **Fix:** Only values count. The limit on keys bounds the rest, and a page has room for it.
- **Cost:** The page that has such an undo can pass 4 MiB.
- **Tests:** `sim.TestALongReasonDoesNotMakeAUnitTooLarge`.
