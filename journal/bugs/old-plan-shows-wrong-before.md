# A plan that release 0.3.0 traced keeps that release's trail

- **Found by:** A model developer, who checked what [an earlier fix](merge-keeps-bad-value-from-repairs-scan.md) had left.
- **How it showed:** A repair for run b scanned a value of run a back into its record. Release 0.3.0 then planned an undo of run a. After the finalize, the conflict's `before` was run b's bad value, in the plan and in the rollback that was started from it. So a `restore` would have written that.
- **Cause:** That release's trail makes no jump at a scan or a lookup. The finalize has started rollbacks traced again, but not plans, and a started plan went on from its plan's spans.
- **Fix:** A plan's record says whether it was made in format 4. In that format, any other is traced again from history once it is started.
- **Cost:** That trace takes as long as the plan's did, and needs the archive if the targets are there. The record has one more field.
- **Second fix:** Until it was started, such a plan still showed the old `before`. In format 5 it is traced again, in rows of its own (`Pass.again`), which splits and repairs know of. Release 0.4.0 could not divide those rows, so this waits for the finalize.
- **Test:** `TestAPlanOfTheThirdReleaseIsTracedAgain` in internal/verify/compat/upgrade.
