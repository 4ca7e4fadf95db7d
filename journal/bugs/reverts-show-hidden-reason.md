# Reverts showed a limited token a wider rollback's reason

- **Found by:** A model tester, on real processes.
- **How it showed:** A rollback's reason named `salary/ann`. Its status hid that from a token for `policy/`, and the audit, the feed and the export showed it on each revert.
- **Cause:** Every revert repeats its rollback's reason, as every resolve in bulk does its resolution's. Only reads and scans were hidden.
- **Fix:** For a limited token, a page leaves out the reason of each such order whose status would not show it.
- **Cost:** Such a page reads the record of each rollback or resolution that gave a reason in it, and so needs that shard.
- **Test:** `TestALimitedTokenGetsNoReasonOfAWiderOrder`, in internal/verify/spec.
