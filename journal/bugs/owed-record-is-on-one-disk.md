# An operator's act went unrecorded if one disk was lost

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In the simulation. A vouch went ahead while its record's shard was down, and its node lost the file `owed`. History never had the vouch.
- **Cause:** Only the node that took the call owed the record.
- **Fix:** After the finalize, it first gives the record to up to six peers in reach. Each saves it, and writes it once it can, unless history has it by then.
- **Left:** With no peer in reach and its own disk lost, the record is lost. For a vouch, the recovery's own record still names the operator, and the records under `_vouch/` are missing.
  To refuse the act instead could stop an operator from mending the cluster, as nodes in different epochs do not connect. To share the record again after the act would only shorten the time at risk. Neither was built.
- **Cost:** Such an act waits for one more round, of up to 2 s in a sound cluster.
- **Test:** `TestAVouchIsRecordedThoughItsNodeLosesItsNote`, in internal/verify/sim. `TestAVouchIsRecordedThoughItsNodeReachesNoPeerAndLosesItsNote` shows what is left, and is expected to fail. It cuts the node off just while that shares the record.
