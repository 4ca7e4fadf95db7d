# A standby that restarted amid a split dropped the parent's last entries

- **Found by** seed 101 of `TestRegionSeeds`, before any release. The region was lost just after a split, the standby rebooted, and it then had no cut to take over from.
- **Cause.** At a start, each of the two heirs asked for its parent's line. The second made it anew, and the tape gives its entries only once.
- **Fix.** A line is made once in each pass.
- **Test.** `TestAStandbyThatRebootsAmidASplitStillHasItsTape`, in internal/verify/sim.
