# A merge was withheld because a target had removed some other field

- **Found by:** A model tester who attacked the fix for merges after an overwrite.
- **How it showed:** Targets changed one field and removed another. A later whole record lacked the first, and was undone. No merge was offered, and the reason given was false.
- **Cause:** That fix noted only whether any field had been removed, and then looked at all that the targets had altered.
- **Fix:** It keeps the removed paths, and looks at those alone.
- **Cost:** Removed paths count twice towards the limit on a conflict's paths.
- **Test:** `review.TestOnlyAFieldThatATargetRemovedCountsAsLeftOut`.
