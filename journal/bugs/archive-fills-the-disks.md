# Setting an archive filled the disks

- **Found by** a model tester who followed the runbook, on disks with less free than their current values.
- **Showed as** 0 bytes free on every node. Writes and join tokens were refused, and `--archive off` gave no answer in 10 s.
- **Cause:** every group copied its current values out of old history, with no look at the disk, rounds before any segment could go.
  A change of settings that could not be recorded went on trying for 22 s.
- **Fix:** [the copy comes last, in steps that fit and pay](../archive-limits.md#a-short-disk). A change of settings says after 6 s that it took effect and is not yet recorded.
- **Cost:** on a disk with under a fifth free, history stays if its leaving would take more than it frees.
- **Tests:** `TestShortDisksDrainWhileWritesGoOn`, `TestADiskWithNoRoomToDrainSaysSoAndTakesWrites`, `TestACopyOfCurrentValuesThatRunsShortIsGivenBack`, `TestTurningTheArchiveOffIsAnsweredOnDisksWithNoSpace`.
