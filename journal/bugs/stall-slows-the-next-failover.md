# A stall that was over slowed the next failover

- **Found by:** The fault suite's `TestShortForm`, once, in CI.
- **How it showed:** A leader went deaf 0.4 s after another node's isolation had ended, and writes resumed after 2.04 s, where 0.7 is usual. With such pairs of faults repeated on real processes, 21 of 144 took over 1 s, and 8 over the promised 2 s. Nothing was lost.
- **Cause:** A link's [pace](../slow-clusters.md) was the longest of its last eight round trips. A peer that answered before it had read all the heartbeats that were held up gave one of nearly 3 s. Once the link fell silent no later sample replaced it, and half of it was added to the wait for silence. The first guess, two timeouts of 1 s on a forwarded call, was wrong: the times were spread from 1.0 to 2.1 s.
- **Fix:** Round trips of over 0.6 s are forgotten at the first that is under a quarter as long.
- **Test:** `TestAStallThatIsOverDoesNotSlowTheNextFailover`, in internal/verify/sim: 1.8 to 1.9 s before, and 0.6 s after. The simulation had missed it in 720 random failovers, as it delivers all that was held up in one instant.
