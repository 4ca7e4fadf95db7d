# One reboot and one replaced disk left shards with no leader

- **Found by** a model tester. All three nodes were up, two with sound disks, and only a vouch helped.
- **Cause.** The rebooted replica's floor was an unacknowledged entry on the disk that was then replaced.
- **Fix.** Once every voter has answered the census, and most have a log, the floor comes down to the best log among them. An acknowledged entry is on a majority of disks, and so on a sound one.
- **Cost.** If the rebooted disk was old as well, which is two bad disks of three, writes that no disk holds are given up with a warning in the log, and no longer by a vouch.
- **Undone.** That cost was [a silent loss](level-old-copy-passes-for-power-cut.md), so the group waits for a vouch again.
- **Test.** `TestAFloorThatNoDiskHoldsWaitsForAVouch`.
