# A reader of a record that a replay flagged was missed

- **Found by:** a tester (a model).
- **Showed:** A letter copied a statement from before its flag, and was not listed.
- **Cause:** A flag stored no sway, so the version below it stayed clean.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
