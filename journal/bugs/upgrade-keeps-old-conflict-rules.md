# upgrade-keeps-old-conflict-rules

- **Found by:** A model tester, on main, after the rules of conflicts were amended.
- **Showed as:** After the upgrade, a rollback that release 0.1.0 had traced still said 0 open over a bad value, and its `restore` wrote one.
- **Cause:** The spans and counts that the release had stored by the old rules were handed to the groups and kept.
- **Fix:** Traces have new rows, and the release's are not read. Each old rollback is traced again from history, and has `behind` until then.
- **Cost:** After the upgrade, old rollbacks are traced in turn in the background, and mark no record meanwhile. Their old rows stay on disk. A review made before the upgrade has to be made again, since its `as_of` is now read by the new rules.
- **Test:** `bringBack`, in the upgrade of all nodes in `internal/verify/compat/upgrade`.
