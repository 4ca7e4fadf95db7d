# Another cluster's `signin` file undid revocations

- **Found by** a model tester, attacking the new checksum.
- **Showed:** A node that kept the file from another cluster's volume accepted a revoked token for good, as that file's version was later.
- **Cause:** The file named no cluster.
- **Fix:** The checksum covers the cluster's ID. A file of format 1 is dropped once the node is sure of the policy.
- **Cost:** None.
- **Test:** `TestEveryFlippedBitOfTheFileIsNoticed`.
