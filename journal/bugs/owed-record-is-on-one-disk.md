# An operator's act went unrecorded if one disk was lost

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In the simulation. A vouch went ahead while its record's shard was down, and its node lost the file `owed`. History never had the vouch.
- **Cause:** Only the node that took the call owed the record.
- **Fix:** After the finalize, it first gives the record to up to six peers in reach. Each saves it, and writes it once it can, unless history has it by then.
- **A second hole:** The act went ahead even if no peer had taken the record. A link that was down just then, and a disk lost afterwards, still lost it.
  Now the node offers it twice, and refuses the act as `unavailable` if no peer took it and the act needs one. That costs the operator nothing, as the act would have needed the same link.
- **Not refused:** An act that needs no other node, since it lies on the same disk as its record. A vouch whose other nodes are all fenced, frozen or in another epoch, since those do not connect as peers and a refusal could stop an operator from mending the cluster.
  Its plan is on every node that takes part, and names the operator and the trusted nodes.
- **Cost:** Such an act waits for one more round, of up to 2 s in a sound cluster.
- **Test:** `TestAVouchIsRecordedThoughItsNodeLosesItsNote`, `TestAVouchIsRecordedThoughItsNodeReachesNoPeerAndLosesItsNote` and `TestAVouchWhoseRecordReachesNoPeerIsNotCarriedOut`, in internal/verify/sim.
