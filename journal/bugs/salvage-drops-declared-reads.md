# A salvaged write came back without what it had read

- **Found by:** A model tester.
- **How it showed:** A premium that was built on a bad rate was lost in a recovery, and imported from a fenced disk's salvage. The undo of the rate then reported no conflict.
- **Cause:** A salvage's row had a key, a value and a condition, and no reads or scans.
- **Fix:** Each row declares them. A read of another salvaged version is followed back to versions that the cluster has. Where that passes 1,000 versions, the row also declares its own lost version, so the recovery's trace lists it for review.
- **Cost:** A fenced node holds its salvaged changes' reads in memory while it writes the file.
- **Limit:** Rows that were imported from 0.3.0's files declare nothing, and history cannot be amended. Their reasons begin with `salvaged:`, and `NAME.history.jsonl` has their reads.
- **Tests:** `TestARowDeclaresWhatItsLostChangesWereBuiltOn` and `TestARowWithTooManySourcesDeclaresItsLostVersion`, in internal/recovery/salvage.
