# A recovery applied a write that had been refused

- **Found by:** A model tester, on real processes.
- **How it showed:** A cut-off leader logged Ann's create. The others took Bob's, and refused Ann's repeat with `exists`. After a recovery from the old leader the record had Ann's value, and nothing listed it.
- **Cause:** A recovery commits the survivor's whole log. To drop its end instead would lose writes that were acknowledged, and the survivor cannot tell which are which.
- **Fix:** `rb-recovery-EPOCH` lists each change that survives inside the gap, and all that is built on it. The gap of a recovery that goes back to fenced disks also has all that they took while they served, so there the layout notes the end of the log apart, in `log_ends`.
- **Cost:** Acknowledged writes of the survivor's last moments are listed too, and so are those made since its oldest lock.
- **A test changed:** `TestACursorFromBeforeARecoveryLearnsOfTheGapAndSkipsNothing` required such writes to be unlisted. It now requires them in the list, and still that they do not count as lost.
- **Left:** Before format 4, a recovery that goes back to fenced disks lists none. Operators' orders in that end of the log are not listed.
- **Why not narrower:** A follower's copy of an entry does not prove that it was committed, as the leader sends before it syncs. And what was built on such a write is wrong if that was refused, so it is listed with it.
- **Tests:** `TestARefusedWriteThatARecoveryCommitsIsListed` and `TestGoingBackToAFencedDiskListsTheEndOfItsLog`, in internal/verify/sim.
