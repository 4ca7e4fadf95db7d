# A mirror with a full disk keeps a split's parent on a serving node

- **Found by** a tester (a model).
- **Showed:** A serving node kept a parent for 40 s or more while a mirror's disk was full.
- **Cause:** A parent is kept while the standby reads it, and a mirror that only said it had no room counted as reading.
- **Fix:** Only a read counts.
- **Cost:** A mirror that has no room for 10 s at a split fetches copies of the heirs.
- **Test:** `TestAParentIsNotKeptForAMirrorThatHasNoRoom`, in internal/verify/sim.
