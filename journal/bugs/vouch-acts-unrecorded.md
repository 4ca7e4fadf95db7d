# A vouch could act and never be recorded

- **Found by:** a model, from the code.
- **How it showed:** A vouch went ahead while its record's shard was down, and the node restarted before that was back. History had no trace of it. A drain, a removal, a change of settings or a finalize could do the same.
- **Cause:** The record that was owed was only in memory.
- **Fix:** The node that takes the call saves it in the file `owed` before it acts, and writes it once the shard is back.
- **Cost:** One sync before such an act. [Other nodes keep it too](owed-record-is-on-one-disk.md).
- **Test:** `TestAVouchIsRecordedThoughItsNodeRestartsFirst`.
