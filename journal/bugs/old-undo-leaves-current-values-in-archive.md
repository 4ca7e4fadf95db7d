# After an old job was undone, a follower had some current values only in the archive

- **Found by:** A model tester, undoing deletions that were about `--keep-local` old.
- **How it showed:** Once the archive was down and that follower led, some restored records could be neither read nor patched.
- **Cause:** The leader stored a revert whole only by its own floor. A follower's was higher, so there the revert rested on a version that had left.
- **Fix:** The leader goes by the highest floor that any replica can have, which follows from `--keep-local`. Each replica also looks through its new reverts, and copies what they lack from the archive. That mends what earlier releases wrote, and covers a setting that has changed.
- **Cost:** A replica whose history has begun to leave skims each new change once more, and all its local changes after a start.
- **Test:** `TestALeaderStoresWholeARevertThatAFollowersFloorMayHavePassed` and `TestAFollowerCopiesWhatARevertRestsOnBelowItsFloor` in internal/store.
