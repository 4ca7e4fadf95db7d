# A store on its own volume could not be rebuilt, and kept no evidence

- **Found by:** The model that fixed `full-store-volume-stops-all-nodes`, looking for other code that takes `data/` for one volume.
- **How it showed:** With damaged rows, the node exited at every start. A disowned history was replaced with none of its segments kept.
- **Cause:** A mount point cannot be renamed, and a hard link cannot leave a volume.
- **Fix:** Such a store, or one behind a symbolic link, moves its history to `data/store/damaged`. The links to a disowned history go in `data/store/diverged`, and `reason.txt` says so.
- **Cost:** None.
- **Test:** `TestAStoreOnItsOwnVolumeIsRebuiltThere` and `TestAStoreOnItsOwnVolumeKeepsTheEvidenceThere`.
