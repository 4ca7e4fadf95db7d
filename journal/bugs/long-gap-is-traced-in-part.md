# A gap with many surviving changes was traced only in part

- **Found by:** A model, in the code, before any release.
- **How it would show:** `rb-recovery-EPOCH` lacked conflicts, and did not say so. That takes 131,072 surviving changes of one group inside a gap, as when a fenced side went on serving beside the recovered one.
- **Cause:** The trace keeps a gap's survivors in memory, so each group lists only that many. The gap was cut off at the last one listed, for all its shards. Readers of later lost versions were missed, with later scans and all that was built on either.
- **Fix:** The gap keeps its end, and a survivor that is not listed counts as lost.
- **Cost:** In such a gap, sound readers of those survivors are conflicts too, with a path that ends at `lost`. To list every survivor would be exact, but needs memory without a bound.
- **Test:** `TestAGapIsTracedToItsEndHoweverMuchOfItSurvives`, in internal/rollback/lookup. No cluster was run with such a gap.
