# `if_clean` passed a scan that damage had kept a record out of

- **Found by:** A tester (a model).
- **How it shows:** A total was scanned while a marked record was deleted or out of range, and saved after its revert. It got 200.
- **Cause:** A page tells only of the marks that it shows, and the save went by the marks of its own moment.
- **Fix:** The save also looks in history for a revert or a resolve that has taken back a version which its scans read. Asking at each page was not built: every lookup would pay for the damaged records' places, with `if_clean` or without.
- **Cost:** Such a save reads the reverts and resolves since its scan. It is now refused after the revert of a rollback with no `mark` too, once that has saved its trace.
- **Left:** A read by key with a permit [shows no mark](permit-read-shows-no-mark.md), and a save on it passes once the mark has gone.
- **Tests:** "marks of plans/hidden" in `spec.TestSpec`.
