# The writes of an epoch that was given up lay outside its gap

- **Found by:** A model tester, on real processes, before recoveries were released.
- **How it showed:** Two nodes that were declared lost ran on beside the new epoch, and were then fenced. The operator went back to them. 32 acknowledged writes of the new epoch were gone, and in no gap.
- **Cause:** The gap began at the fenced disks' last commit, which was later than those writes.
- **Fix:** It begins no later than the recovery that is given up.
- **Test:** `TestTheGapCoversAnEpochThatFencedDisksRanOnBeside` in internal/base/recovery.
