# A feed from now skipped the changes made in an outage

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Started while one shard was down, it missed the other shards' changes until that was back.
- **Cause:** The first call failed, and each repeat took a later now.
- **Fix:** The command fails if it has no cursor within 5 s, and otherwise says where it starts. The first fix guessed a start, which [could replay history](feed-from-now-replays-history-when-ahead.md).
- **Cost:** A script that starts the command in an outage must run it again, or give `--from`.
- **Test:** `TestAFeedFromNowDoesNotStartLaterInSilence`.
