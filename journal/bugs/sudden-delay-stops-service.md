# A sudden delay of a second deposed the leaders

- **Found by:** The simulation of [slow clusters](../slow-clusters.md).
- **How it showed:** When every message became 1 s late at once, service stopped for 13 to 20 s.
- **Cause:** A delay is silence until its first late frame comes. In that second, three things could not be taken back. Each leader took itself for deaf, and told a follower to replace it. Raft made leaders step down. And connections for calls were dropped, which take several round trips to make again.
- **Fix:** A follower takes no notice of a deaf leader that it has just missed too. A leader with most voters silent holds Raft's ticks back for 1.1 s, and gets them all at once if the silence lasts. A ping's patience follows the pace while it waits, and is 1.25 s if all peers are silent.
- **Cost:** A node that really is cut off gives up its calls and its leadership up to about half a second later. The others replace it as soon as before. The deaf leader's order is marked from format 4 on, so the fix is whole only after the finalize. A jump of much over a second still counts as a cut.
- **Test:** `sim.TestASuddenDelayDeposesNoLeaderAndFailsNoWrite`.

Three node processes behind proxies were sent 300 writes in the 30 s after the jump. There were two runs of each build.

| | 0.3.0 | Fixed |
| --- | --- | --- |
| New terms | 7; 10 | 0; 0 |
| Writes that failed | 12; 12 | 0; 0 |
| The longest time with no write acknowledged, s | 10.3; 12.6 | 2.3; 2.3 |
