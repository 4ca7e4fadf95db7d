# History that was copied to an unmounted folder counted as copied

- **Found by** a tester (a model).
- **Showed:** After a direct restore, the archive was set while the leader's machine had yet to mount it, and then set again. The status let the backup go with 3 of 19 bundles in the archive, and the rest were lost with it.
- **Cause:** Only the last batch waited for the other replicas to see the marker, and the row of progress did not say for which marker it held.
- **Fix:** Each bundle waits for every voter to see the marker. In format 6 the row names the marker, and another one begins the copying again. [The design](../proving-a-backup.md).
- **Cost:** One read of the marker for each voter and bundle. Setting the archive anew reads all restored bundles again, and copies those that it lacks. So does the finalize of format 6, once.
- **Test:** `sim.TestRestoredHistoryIsCopiedToTheArchiveThatIsNowSet`.
