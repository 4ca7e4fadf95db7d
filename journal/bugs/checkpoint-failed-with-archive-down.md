# A checkpoint failed once with the archive down

- **Found by:** A model tester, once, after a disk was replaced.
- **How it showed:** `recant checkpoint create` failed, though one after a recent checkpoint should need no archive.
- **Cause:** That of the run cannot be known, but two were found that give the same failure, and both are fixed. At first it did not reproduce. The simulation tried a restart and a new disk, with no changes, writes, edits, and rollbacks of recent and of archived changes between the checkpoints. It also asked while the disk was being filled. One run of real nodes had segments of the default size. Three more each took 30 checkpoints in about 19 s, with 125 MB in an archive that was away, from the moment at which an emptied node started. All succeeded.
- **One cause, found by reading:** A checkpoint succeeds even if a group fails to remember it, and the next then begins from an older one. A group failed to on a nearly full disk, or if it took over 2 s, as a change of leader can.
- **Fix:** That row may draw on a quarter of the reserve, and has 6 s, or more in a slow cluster. If it still fails, that is logged, and the caller can name the checkpoint to extend. If history after the last checkpoint has already left, the next does need the archive.
- **The other, which needs no full disk:** The row was read from whichever replica had won an election, even before it had applied its log. It then gave an older row or none, and the checkpoint hashed archived history again. The earlier tests had waited for the leaders to settle. That read is now confirmed like any other.
- **Cost:** Up to 12 KB of the reserve, and one probe, for each group and checkpoint.
- **Test:** `TestACheckpointOnFullDisksSparesTheNextTheArchive` and `TestACheckpointAmidAnElectionBuildsOnTheLast`, in internal/verify/sim. The longer wait has none. `TestACheckpointAfterARecentOneNeedsNoArchiveOnANewDisk` passed before too.
