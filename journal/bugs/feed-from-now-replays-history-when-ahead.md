# After clocks were ahead, a feed from now that meets a silent shard replays old history

Open.

- **Found by:** A model tester, in the recorder's run `ahead` (A8, seed 390538364).
- **How it shows:** All clocks were an hour ahead for a moment, and were mended. A feed with `from_now`, whose first call met a silent shard, started an hour before the real time, and gave 200 earlier writes. The manual allows a few milliseconds. Nothing is skipped.
- **Cause:** `fromNow` (internal/audit/feed.go) falls back to the clock's reading less twice its `Doubt`, which counts the lead of the versions.
- **Fix:** None was tried, for lack of time. The tester suggests subtracting only the agreed time's doubt, and a bound on how far peers' versions may lag.
- **Test:** `TestAFeedFromNowInAnOutageAfterTheClocksWereAhead`, in internal/verify/sim, which is expected to fail.
