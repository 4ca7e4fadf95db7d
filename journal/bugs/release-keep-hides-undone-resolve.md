# An undone resolve stayed in force if release 0.1.0 had kept the undo's conflict

- **Found by:** A model that read the code.
- **How it showed:** On the release, a `keep` was undone on an edited record, and the undo's own conflict was kept. After the upgrade both rollbacks said 0 open over the bad value.
- **Cause:** The first conflict opens again because the second resolve reads the version that the undone one replaced. The release's `keep` and `set` read nothing.
- **Fix:** The trace does not take such a resolve as settling the undo's conflict. That is open again after the upgrade, and settling it opens the first.
- **Cost:** One more bit in a trace's rows. Those conflicts have to be settled again.
- **Test:** `TestFromTheFirstRelease/all_nodes`, in `keepTwice`.
