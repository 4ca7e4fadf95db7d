# A new leader marks a record whose resolve was archived before the trace saw it

Open.

- **Found by:** A model, reading the code around [a related bug](resolve-below-floor-keeps-mark.md).
- **How it shows:** A rollback's trace is held up for longer than `--keep-local`, from just after a resolve, and the record's shard gets a new leader. Reads mark the record until the trace has caught up. The conflict list is right.
- **Cause:** A new leader looks for the resolves that its conflict index lacks only in local history, since reads and recent rollbacks must not wait for the archive.
  Likewise, a look-up of one key misses a resolve that had been replaced by the time of the floor.
- **Why it is not fixed:** The leader could check each open key's version at the floor. But an index that has not changed is not saved again, so every old rollback looks as if it were behind.
  Each change of leader would then read from disk for each of their open conflicts. That cost was not measured.
- **Test:** `TestANewLeaderKnowsOfAResolveInTheArchive`, in internal/verify/sim.
