# A replay missed a repair that was saved after it

- **Found by:** a tester (a model).
- **Showed:** The repair had read an account before the replay credited it, and settled its conflict.
- **Cause:** The trace takes no resolve for a late reader.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. So there are no late readers, but for records that release 0.5.0 wrote. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
