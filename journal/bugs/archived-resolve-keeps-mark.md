# A new leader marked a record whose resolve was archived before the trace saw it

- **Found by:** A model, reading the code around [a related bug](resolve-below-floor-keeps-mark.md).
- **How it showed:** A rollback's trace was held up for longer than `--keep-local`, from just after a resolve, and the record's shard got a new leader. Reads marked the record until the trace had caught up. The conflict list was right.
- **Cause:** A new leader looked for the resolves that its conflict index lacks only in local history, since reads and recent rollbacks must not wait for the archive.
  Likewise, a look-up of one key missed a resolve that had been replaced by the time of the floor, or that lay over 256 versions back.
- **Fix:** Each resolve writes a row with its version, in the same fragment. A look-up of an open key reads that row. A new leader scans a rollback's rows if its index is older than the local history.
- **Cost:** One row for each resolved key, of the key's length and about 30 bytes, which stays. The effect on the rate of bulk resolves was not measured.
- **Not chosen:** Checking each open key's version at the floor misses a resolve that was replaced, and reads the disk for each open conflict. One row for each chunk is cheaper to write, but a look-up would have to scan them.
- **Limit:** Release 0.2.0 refuses the row at a split, so it is written only in format 3. A resolve from before the finalize is found as it was then, until its trace has passed it.
- **Tests:** `TestANewLeaderKnowsOfAResolveInTheArchive` and `TestANewLeaderKnowsOfAReplacedResolveInTheArchive`, in internal/verify/sim.
