# A write that was acknowledged just before a crash was lost with no gap

- **Found by:** A model tester, on real processes, before recoveries were released.
- **How it showed:** An old disk was vouched for. The right one returned with the last acknowledged writes, salvaged them and emptied itself. No reply named a gap, and the status named no file.
- **Cause:** A replica logs what is committed up to 150 ms late, and only changes that were known to be committed made a gap.
- **Fix:** Any salvaged change makes a gap, unless the plan had proved its shards complete. The status names a node's salvage until it is deleted. If that has an operator's order, or the node has been removed, the node also stays fenced.
- **Cost:** After a true vouch, writes that the dead node had logged and nobody had acknowledged make a short gap too. The two cases leave the same disks.
- **Test:** `TestAWriteThatWasAcknowledgedJustBeforeACrashIsNotLostInSilence` in internal/verify/sim.
