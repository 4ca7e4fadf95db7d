# Verify passed a replica with a wrong row in its tables

- **Found by:** The developers of release 0.1.0, who left it as a limit.
- **How it showed:** A well-formed but wrong row of a rollback, a retry or a suspension passed `verify`, though answers rest on it.
- **Cause:** The hash chain covers history alone, and those tables do not follow from it.
- **Fix:** `verify` has a group's replicas pin their tables at one stamp and hash them, 16 MiB at a time, and names any that differs from most. The same edit on every replica still passes, as nothing signed could describe tables that are overwritten.
- **Cost:** `verify` takes at least 25 ms more for every 16 groups, and reads the tables once more.
- **Test:** `TestVerifyNamesAReplicaWithAWrongRow`.
