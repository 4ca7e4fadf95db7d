# Three removed nodes founded the shards again

- **Found by** a model tester. One removed node had its old disk and two had only `node.json`. They ran on as the cluster, and acknowledged writes.
- **Cause.** Two empty disks counted as full answers to a poll, and nobody calls a removed node.
- **Fix.** A group whose disks are mostly empty needs a vouch if all its replicas are doubtful, and otherwise waits 2 s. Meanwhile the control group's nodes bring the layout to removed nodes, which then exit.
- **Cost.** A cluster that has really lost most of its disks, and rebooted the rest, needs a vouch. The addresses of removed nodes are dialled twice a second, 32 at a time.
- **Since.** Removed nodes that were also cut off still served if the one with a disk had not rebooted. [Mostly empty disks now always wait](silent-refill.md), and the test has that case.
- **Tests.** `TestRemovedNodesDoNotFoundTheShardsAgain`, `TestEmptiedDisksAreNotANewCluster`.
