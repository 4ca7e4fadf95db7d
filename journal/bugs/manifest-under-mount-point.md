# A backup could succeed with its manifest under the mount point

- **Found by:** A model, by reading. A test with a link that changes its target then showed it.
- **How it showed:** The folder went just before the manifest was written, and came back after that was listed and before the pieces were. Each look found what it wanted, in another place, and the backup succeeded. The real place did not have it. A first or full backup's label of its series could go astray unseen too.
- **Cause:** Each look followed the folder's name anew, so no number of them proves that two objects lie together.
- **Fix:** The last look opens the folder once, and requires the manifest and all its pieces under that one handle. The label is checked beside the manifest in the same way. The manifest is the witness as its name is new, whereas a piece may lie under the mount point from an earlier run.
- **Cost:** One more listing for a first or full backup.
- **Test:** `backup.TestABackupFailsIfItsFolderIsGoneForJustTheLastWrites`.
