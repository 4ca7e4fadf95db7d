# A move to a disk that filled never ended

- **Found by** a model tester. The group stayed `joining`, and was then not repaired when another node died.
- **Cause.** The planner looked at a disk only when it chose a target.
- **Fix.** A move whose new node is full goes to another node, or back to the old one. Deleting the copy gives that node room again, so for 30 minutes it is chosen only for repairs, and last among equals.
- **Cost.** A node whose disk is enlarged may wait that long for its share.
- **Tests.** `TestAMoveToADiskThatFillsIsCalledOff`, `TestAMoveToADiskThatFillsGoesElsewhereAndIsNotRepeated`.
