# A new leader in any group lost the whole search

- **Found by:** The run with [2 billion records](../true-size.md#two-billion-records), where an undo of 3 million changes took 1,475 s. Its steps were not logged, so the cause there is inferred, and **the run has not been repeated**.
- **Cause:** Among 72 nodes a round names at most 58,000 versions, so that search needed over 50 rounds, each waiting for the slowest of 144 groups. Some group was handed over nearly every minute, and the search began again, until it gave way to windows.
  Those stay at 128 MiB there unless one takes over eight rounds, which makes about a thousand for a billion changes. The started plan then had 190 million more to catch up with. Both times fit about a window a second.
- **Fix:** The driver keeps the search's requests, and a digest of each group's answers. A group that has lost the step is sent them all again while the others wait, and rejoins only if its answers are the same. Nothing new is stored or sent, so it works beside older nodes.
  In the simulation, a search of 30 s with one group's leader replaced every 10 s had not ended after 5 minutes, where windows could not take over. The whole rollback now takes at most 71 s.
- **Cost:** About 11 bytes on the driver for each tainted version, up to a quarter of the cache or 64 MiB. Past that, a new leader loses the search as before. So do a split, a new driver, and four losses of one group in one round.
  A chain's replay takes a round trip for each hop, so it saves time only where other groups made the rounds slow.
- **Not built:** Merging the old rounds into a few would be quicker, but a late copy of an old request could then be taken for a merged one. Starting all groups again from the known versions sends them to every node again.
  Putting handovers off for longer leaves people on slow leaders, and does not cover lost machines. Windows that grow over a long history would shorten the fallback, and are untried.
- **Test:** `sim.TestASearchOutlastsAGroupsLeaders`, and `replay_test.go` in `rollback/trace`. A model that did not write the change saw 364 rejoins on real processes, with every list exact.
- **That was not enough.** A new driver, a split or a few seconds without a majority still lost the search, and each replay held up every group. On 2 billion records no search ended.
  [A log of news](../undo-cliffs.md) has replaced the replay, and `party_test.go` its tests. `trace.TestASearchOutlastsItsDriver` now passes, and `sim.TestAFaultCostsASearchOnlyWhatItLost` has all four faults.
