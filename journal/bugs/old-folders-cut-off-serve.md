# Old copies of a whole cluster that are cut off serve shards that have moved

- **Found by:** A model developer, as what remains of `old-folder-serves-moved-shards` and `removed-nodes-found-shards-again`.
- **How it showed:** Every voter that a group once had is started from an old copy of its folder, where no present member can reach it. They serve, and what they acknowledge is lost.
- **Cause:** Voters that were all doubtful went on after 2 s, as after a power cut.
- **Fix:** Every case that differs from a power cut is closed. If most of their boot marks are ahead of their logs, they need a vouch. Otherwise they wait until most of the control group's nodes have said that they know of no newer layout. Folders from `recant init` wait too, unless `recant local up` has just made them. What is left needs most of the control group's nodes to be old copies as well, on machines that have rebooted or never ran them, with no present member in reach. Take the run in which those machines lost power at the instant of the copies, and the rest of the cluster stayed down: each node has the same disk, no mark, and gets the same messages. There it must serve, or a cluster could not come back from a power cut without an operator. So no rule on the nodes can close this. It takes most of a shard's disks being old, which `durable-writes` excludes.
- **Cost:** A group whose replicas all reboot while most of the control group is down needs a vouch. So does a cluster that is put back from copies on the same machines. A first start takes 2 s more.
- **Test:** `TestOldFoldersOnTheirOwnMachinesServeNothing`, `TestOldFoldersThatCannotReachTheControlGroupServeNothing` and `TestNewFoldersThatAreDeployedAgainWaitForTheMembers`. For the rest, which is [the boundary of the fault model](../../docs/promises.md#the-boundary-of-the-fault-model), `TestAnOldFolderThatIsCutOffServesOnlyUntilAMemberReachesIt`.
