# A partition hid the reads of a lost write

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery lost the only record under `claim/`, which was then partitioned. A write that declared the lost version was no conflict of the recovery. The key's history named no gap.
- **Cause:** Both matched the gap against the key's present shard.
- **Fix:** They also try the shard of the whole key. The trace then asks whether the version exists, so it lists nothing too much. From format 4 the layout dates each partition, so replies name no gap that is younger than it.
- **Cost:** For a partition from 0.3.0, or in a restored cluster, a key's reply may name a gap that is only in the shard of the whole key.
- **Test:** `TestALostWriteStaysLostOnceItsPrefixIsPartitioned`, in internal/verify/sim.
