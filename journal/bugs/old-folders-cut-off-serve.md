# Open: old folders that are cut off from their cluster serve shards that have moved

- **Found by** a model developer, as what remains of `old-folder-serves-moved-shards` and `removed-nodes-found-shards-again`.
- **How it shows.** Every voter that a group once had is started from an old copy of its folder, where no present member can reach it. With one replica that is one node. They serve, and what they acknowledge is lost.
- **Cause.** All that those nodes hold and hear is the same as after a power cut, after which they must serve by themselves.
- **What was done.** They wait 2 s, and the members call on them. To close the rest, every power cut would need a vouch.
- **Test.** `TestOldFoldersThatAreCutOffServeNothing`, which is expected to fail.
