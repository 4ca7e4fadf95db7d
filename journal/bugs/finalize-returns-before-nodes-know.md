# After a finalize returned, other nodes still refused the new features

- **Found by:** A model tester, sending a transaction to another node at once, as a migration script does.
- **How it showed:** For about 70 ms it was `invalid`, which no client repeats.
- **Cause:** The finalize returned once the control group had the layout, and each node judged by its own copy.
- **Fix:** It waits until every member has that layout, as does its repeat. It gives up on a node after 5 seconds. That one [hears with its next call](finalize-lag-divides-transaction.md) to another.
- **Cost:** A finalize takes up to a second longer.
- **Test:** `TestEveryNodeHasTheNewFormatWhenAFinalizeReturns` in internal/verify/sim.
