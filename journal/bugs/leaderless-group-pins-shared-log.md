# One group with no leader pinned the shared log

Also `stalled-group-pins-whole-log`.

- **Found by** a model tester, on release 0.1.0.
- **Showed as** 1.6 GB of live log beside 46 MB of history, all of which a restart loaded.
- **Cause:** files are released from the oldest, and that group's last entries were never applied.
- **Fix:** after a checkpoint, a leaderless replica that has applied nothing since the one before writes those entries again, as a contradicted one already did. It could still hold the log that is kept for peers, up to a quarter of the free disk, for ever; it now gives that up after `--replace-after` with no leader.
- **Cost:** a peer that lags in such a group is served from memory or by a copy, and no longer from the log on disk.
- **Test:** `TestOneGroupWithNoMajorityDoesNotPinTheSharedLog` and `TestAGroupThatHasLongHadNoLeaderKeepsNoLogForItsPeers`.
