# A replay missed an earlier repair

- **Found by:** a tester (a model).
- **Showed:** A repair had read an account that the replay then credited.
- **Cause:** A resolve was never made a step, though it had read a clean record that the replay changed.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
