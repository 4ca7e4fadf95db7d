# status-says-0-open-when-behind

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** With a shard down, `rollback status --wait` printed 0 open and exited with 0, although 18 writes on bad values had been acknowledged.
- **Cause:** The status dropped the error of bringing its trace up to date, and gave the old counts.
- **Fix:** Such a status has `behind` and a warning. `WaitRollback` goes on while the trace moves and fails if it is stuck, and the command never exits with 0 on it.
- **Cost:** A new field in the status. `--wait` can take longer.
- **Test:** `TestTheStatusSaysWhenItsTraceIsBehind`, `TestWaitRollbackGivesNoOldCount`.
