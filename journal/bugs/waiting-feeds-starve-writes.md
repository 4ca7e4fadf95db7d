# One caller's waiting feeds slowed everyone's writes

- **Found by** a model tester.
- **Showed:** Beside 2,000 feeds that matched nothing, a save went from 4 ms to over 290 ms.
- **Cause:** Each feed asked every group four times a second, outside the budget.
- **Fix:** A node's feeds share 2,000 looks at a group a second, evenly between callers, and those in a crowd wait for a turn before each look.
- **Cost:** A caller with many waiting feeds sees changes later: after about 6 s with 2,000 feeds on 6 groups.
- **Test:** `TestWaitingFeedsShareANodesLooks` covers the sharing. The effect on writes was measured with the tester's script.
