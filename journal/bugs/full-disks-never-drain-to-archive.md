# Full disks never drained to the archive

- **Found by** a model tester, who let the disks fill while the archive was away. When it was back, no segment left.
- **Cause.** The few bytes that record a segment as archived, and the setting itself, were refused like any write.
- **Fix.** Both may use half of the disks' reserve.
- **Cost.** None. With less than that left, a disk must still be enlarged or a node added.
- **Test.** `TestFullDisksDrainToAnArchive`.
