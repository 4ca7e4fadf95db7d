# Two disks that went back in turn refilled from a lagging third

- **Found by:** A model tester, on real processes.
- **How it showed:** A cluster was rolled from 0.2.0 and not finalized. With n3 behind, n1 started on an older copy, and n2 did too before n1 had caught up. All 60 writes that n3 had missed were gone, with no gap.
- **Cause:** A census gave up a floor that no disk reached, unless most disks said that they were old. Format 2 has no field for that. In any format, a disk that goes back across a reboot does not know it, so the model lost writes there too.
- **Fix:** An answer to a poll names the last entry that its sender knows to be committed, and the floor never comes below that. An answer without it, as all are before format 4, protects its sender's whole log. A recovery that finds such an entry on no disk reports a gap, and takes no vouch for it.
- **Cost:** A field each in the poll, the log and a recovery's report, from format 4. Until then a group also waits for an operator if the floor was only an unacknowledged entry on a disk that was then lost.
- **Left:** A follower learns of a commit a moment late. If the third disk lacks only the writes of that moment, and a second disk goes back unnoticed, they look unacknowledged. The group [now waits there too](level-old-copy-passes-for-power-cut.md).
- **Test:** `TestDisksThatGoBackInTurnDoNotRefillFromALaggard`, in internal/replication/restart, and `TestACommittedEntryThatNoDiskHoldsIsAGap`, in internal/base/recovery.
