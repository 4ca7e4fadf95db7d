# A set that is too large for one transaction can pass an import's check, and then be divided

- **Found by:** A model tester, after [import-check-misses-parts-across-a-set](import-check-misses-parts-across-a-set.md) was fixed.
- **How it shows:** An early row of a set of 1,200 declares a whole read of a record. A late row puts that record, and another late one declares a part of it. The check passes. The import writes the early rows, fails, and says that the set is divided.
- **Cause:** The check judges the set as a whole. It is written in several transactions, and the one with the put lacks the whole read.
- **Fix:** In a part of a set, each put declares the version that it replaces as read whole, which the check of the whole set has shown. History has that read in any case. To count a whole read only on the put's own row would have refused sound files.
- **Test:** `TestALargeSetThatPassesTheCheckIsNotRefusedHalfway`, in internal/tools/importer, now wants every row written.
