# Work that newly added to one total was called N²/2 times

- **Found by:** a tester (a model).
- **Showed:** 5,000 quotes had taken 200,000 calls with no end.
- **Cause:** Each round applied one step, and so changed the input of all the others.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestCallsGrowWithTheWork`.
