# A log that was cut at a bad frame passed for a mere reboot

- **Found by:** A model developer, reading the code.
- **How it showed:** Replay ends at the first bad frame, and retires the later files. One replica of three then polls the others and loses nothing. But a sole replica, or most of a group's, went on from the shorter log after 2 s, and nobody was told that acknowledged writes had gone.
- **Cause:** A start knew only whether its log was provably whole, and not whether it was provably short.
- **Fix:** A mark that is ahead of the log, or a sound frame beyond the bad one, marks the replicas as having lost something, durably. They then count as empty disks do: if they are most of a group and no sound voter answers, it waits for a vouch. The first version of this also marked a log from 0.1.0 that had only been mounted on the wrong node, which a model developer saw in `TestSwappedVolumesWithNoLabelsLoseNothing`; a mark now speaks of an unlabelled log only if they share a lineage. The frames beyond the bad one are still not used.
- **Cost:** A field in the log's state and in polls. A start after a reboot reads up to 4 MiB more.
- **Test:** `TestTellsALossFromAReboot` and `TestASoleReplicaThatHasLostWritesWaitsForAVouch`.
