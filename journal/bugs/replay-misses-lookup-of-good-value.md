# A replay missed a lookup that would have found the good value

- **Found by:** a tester (a model).
- **Showed:** A policy moved into a band, and the earlier count of that band was not listed.
- **Cause:** The trace flags a lookup only for places that the record really had.
- **Fix:** A value with any other place, in an index that exists or was deleted since, stays open. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Most changes of an indexed number [are settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestAValueWithANewPlaceInAnIndexStaysOpen`.
