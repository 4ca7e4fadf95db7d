# The warning to keep a backup ended while a group that needed it was down

- **Found by** a tester (a model).
- **Showed:** One group's three nodes were down while the other's history was copied. The status stopped naming the backup, and the first group's old history was lost with it.
- **Cause:** The status and the alert added up what the nodes that answered had left, so silence counted as nothing left.
- **Fix:** The status names the backup unless every member answers with the newest layout, every shard has a leader and no node has a problem with the archive. The alert also fires while a node is down within 7 days of any copying. Heirs divide their ancestor's bytes, where each had counted them all.
- **Cost:** A directly restored cluster has one more line of advice whenever a node is down, even long after the backup has gone.
- **Test:** `sim.TestTheBackupIsNeededWhileANodeIsSilent`, and packaging/alerts_test.yml.
