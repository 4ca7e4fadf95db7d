# A killed replay left a reader unlisted

- **Found by:** a tester (a model).
- **Showed:** The caller died after the last resolve, and a statement stayed wrong with nothing open.
- **Cause:** Only the caller's next turn looked for the readers of a clean record that had been written.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
