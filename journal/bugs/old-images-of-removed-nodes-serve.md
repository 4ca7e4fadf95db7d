# Old images of removed nodes served until the layout reached them

- **Found by** a model tester, who attacked the fix for `removed-nodes-found-shards-again`. Three old folders, started together, acknowledged writes for up to a second.
- **Cause.** Only a sole voter, or a group with mostly empty disks, waited for a newer layout. One address that did not answer also slowed each round of calls.
- **Fix.** Any replica that has heard only from doubtful ones waits 2 s, except at a new cluster's first start. Each call goes by itself.
- **Cost.** A cluster serves 2 s later after a power cut of all its nodes.
- **Left.** If every voter's disk is old and no member can reach any of them, they still serve.
- **Test.** `TestOldFoldersOfRemovedNodesServeNothing`.
