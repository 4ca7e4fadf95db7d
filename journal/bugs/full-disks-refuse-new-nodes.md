# No node could be added once the disks were full

- **Found by** a model tester, who followed the runbook's cure for full disks.
- **Cause.** The check for room refused the control group's updates and the record of a join token like any write, and a move needed voters with room.
- **Fix.** System records may use half of the reserve. The control group and changes of members are not refused. A move needs room only on the new node.
- **Cost.** A probe's answer has one more flag. With half of the reserve gone, no new token can be recorded, though an earlier one works.
- **Tests.** `TestFullDisksLetNodesJoinAndTakeOver`, `TestSpentDisksLetANodeJoinAndTakeOver`.
