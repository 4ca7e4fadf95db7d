# A replay kept a payout that it had wrongly made

- **Found by:** a tester (a model).
- **Showed:** One batch created a payout, and a later one found the hold that forbade it.
- **Cause:** Batches go by key and new writes act by time, and an earlier resolve passed for a fact.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
