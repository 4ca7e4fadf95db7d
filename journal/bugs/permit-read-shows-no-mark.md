# `if_clean` passes a marked value that was read with a permit

- **Found by:** A model, while it fixed [the same for scans](if-clean-passes-scan-that-hid-damage.md).
- **How it shows:** A marked rate is read by key at a permit's moment, and a bill on it is saved with `if_clean` after the rate's revert. The save passes. After a plain get it is `marked`.
- **Cause:** A read with `as_of` shows no mark, so its read set has none. The save looks in history for reverts only on behalf of scans and lookups.
- **Fix:** None yet. Until the revert, such a save is refused.
- **Test:** `client.TestIfCleanRefusesAMarkedValueThatWasReadWithAPermit`, which is expected to fail.
