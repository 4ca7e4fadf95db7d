# An operator's act went unrecorded if one disk was lost

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In the simulation. A vouch went ahead while its record's shard was down, and its node lost the file `owed`. History never had the vouch.
- **Cause:** Only the node that took the call owed the record.
- **Fix:** After the finalize, it first gives the record to up to six peers in reach. Each saves it, and writes it once it can, unless history has it by then.
- **Left:** With no peer in reach and its own disk lost, the record is lost. To refuse the act instead would stop an operator from mending the cluster.
- **Cost:** Such an act waits for one more round, of up to 2 s in a sound cluster.
- **Test:** `TestAVouchIsRecordedThoughItsNodeLosesItsNote`, in internal/verify/sim. What is left has none. One was tried with a recovery by the last node of three, but that is refused without peers or stand-ins. Other acts were not tried.
