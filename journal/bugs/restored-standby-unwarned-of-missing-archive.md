# The status let the backup go although the standby could not see the archive

- **Found by** a tester (a model).
- **Showed:** The archive's folder was an empty mount point in the standby's region. The status had no advice. After the backup's deletion and a takeover, old history could not be read.
- **Cause:** Only voters were asked about the marker, and only leaders looked for it by themselves.
- **Fix:** Every node with a replica or a mirror looks for the marker each round. In format 6 a node of the standby also reads each bundle back before it counts, and a new standby begins that again. [The design](../proving-a-backup.md).
- **Cost:** The standby reads the restored history once. While it is down, the copying goes on and the warning stays.
- **Test:** `sim.TestTheBackupIsNeededUntilTheStandbyHasReadTheArchive`.
