# An upgrade waits if a node's first write was never committed

- **Found by:** A model tester of the upgrade from 0.1.0.
- **How it showed:** In a new cluster, n3 alone logged a first write, and the others went on to take different ones. All rebooted and upgraded. n3 said that its peers held a different history, and they found no leader without it.
- **Cause:** With no boot mark and no history in common, that folder looks like another cluster's. [Letting such a one in lost data](upgrade-late-node-merges-foreign-log.md).
- **Fix:** The node says that nothing ties its data to the cluster, and takes [an operator's word](release-data-believed-once.md), as any such folder does. Comparing only committed entries would not do: release 0.1.0 did not log which those are.
- **Test:** `TestAFirstWriteThatWasNeverCommittedHoldsUpNoUpgrade`, in internal/node. It once found no leader whatever was done, because the stores that it made had no members.
