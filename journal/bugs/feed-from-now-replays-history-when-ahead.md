# After clocks were ahead, a feed from now that meets a silent shard replays old history

- **Found by:** A model tester, in the recorder's run `ahead` (A8, seed 390538364).
- **How it showed:** All clocks were an hour ahead for a moment, and were mended. A feed with `from_now`, whose first call met a silent shard, started an hour before the real time, and gave 200 earlier writes. The manual allows a few milliseconds. Nothing was skipped.
- **Cause:** `fromNow` (internal/audit/feed.go) fell back to one version for all groups, and that had to be below the agreed time.
- **Fix:** `from_now` takes a confirmed cut, as an audit does, or fails as `unavailable`. The clients return only once they have the cursor. `audit --follow --from-now` says where it starts, and fails if it cannot within 5 s, since to wait longer would skip what other shards take meanwhile.
- **What failed first:** starting each group after what any of its replicas had applied, with those stamps in the cursor. No start is safe for a group with no replica in reach: cut off since before the clocks were ahead, it goes on stamping by the mended time.
- **Cost:** A feed cannot start from now in an outage. `from` still can.
- **Test:** The three `TestAFeedFromNow…` in internal/verify/sim, and `TestAFeedFromNowDoesNotStartLaterInSilence` in internal/tools/cli.
