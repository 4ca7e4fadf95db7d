# A final backup lacked a partition that was declared as the cluster turned read-only

- **Found by:** A model developer, by reading, on a build between releases.
- **How it showed:** The declaration succeeded, and the cluster restored from the final backup did not have the partition.
- **Cause:** Only the request's record was refused by a read-only cluster. The groups' claims come later, and went through.
- **Fix:** A read-only group declines a new claim, and keeps to that for the declaration. A prefix that every group has claimed by the cut is sure to be partitioned, so the backup lists it.
- **Test:** `sim.TestAFinalBackupHasExactlyThePartitionsThatRacingDeclarationsMake`.
