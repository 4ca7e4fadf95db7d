# A replay applied a debit and dropped its credit

- **Found by:** a tester (a model).
- **Showed:** The credited record had since been reverted, and 300 vanished.
- **Cause:** A write of a record that the first run had not written was hidden by that revert.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
