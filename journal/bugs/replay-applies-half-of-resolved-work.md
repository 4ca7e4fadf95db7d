# A replay applied half of resolved work

- **Found by:** a tester (a model).
- **Showed:** A person had resolved the debited record. The replay credited the other.
- **Cause:** A rerun could write new records, though its own were settled.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
