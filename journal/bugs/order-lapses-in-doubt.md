# Past 10 ms of doubt, a write sorted before one that it followed

- **Found by:** A model that read the manual, which admitted it.
- **How it showed:** In the simulation, three of nine nodes started 40 ms from the rest, with clocks 15 ms slow. A write on their side, begun after one on the other had been acknowledged, sorted 16 ms before it.
- **Cause:** In over 10 ms of doubt, a leader stamped with its best guess, and replies did not wait.
- **Fix:** A leader always stamps with the latest that the time may be, and replies always wait. Where most nodes have been out of reach until the doubt is a second, writes are refused. [The page on time](../time.md#any-doubt) has the options.
- **Cost:** A write takes at least twice its node's doubt. A side of a partition that has a group's majority, but not most nodes, serves writes for about 40 minutes, where it had no limit.
- **Tests:** `TestOrderHoldsBetweenDistantNodes`, in internal/verify/sim, and `order_test.go` in internal/base/hlc.
