# Each refused actor stayed in memory for good

- **Found by:** A tester (a model).
- **How it shows:** 400,000 refused actors left over 200 MiB in every node, and slowed splits.
- **Cause:** A refusal gave its actor a row among the suspensions, so that a late attempt would look for its outcome. That table is in memory, and nothing deletes from it.
- **Fix:** From format 6, every write in a group that has had a guard looks for its outcome. A refusal leaves only that, which expires.
- **Cost:** Such a write makes a look-up for each shelf of outcomes, which a filter in memory usually answers.
- **Left:** Rows that were written before the finalize stay.
- **Tests:** `gate.TestARefusalLeavesNoRowForItsActor`, and `sim.TestALateAttemptAtARefusedWriteStaysRefused` for what the row was for.
