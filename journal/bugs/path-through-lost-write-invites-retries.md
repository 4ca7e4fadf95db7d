# The path of a conflict through a lost write was `unavailable` for ever

- **Found by:** A model tester, on real processes.
- **How it showed:** After [a shard was revived without some writes](revived-shard-leaves-dependents.md), the path of a conflict that was built on one answered `unavailable`, which callers retry.
- **Cause:** The error for a tainted change with no tainted source had no code.
- **Fix:** It is `not_found`, and says why. The lost step cannot be shown.
- **Cost:** None.
- **Test:** `TestAPathThroughALostWriteInvitesNoRetry`, in internal/verify/sim.
- **Since:** [Epochs and gaps](../gaps.md) have replaced that fix, and `TestAPathThroughALostWriteEndsThere` its tests.
