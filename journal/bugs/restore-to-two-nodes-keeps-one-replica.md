# A restore to two nodes kept one replica

- **Found by:** A model tester, as a lead.
- **How it showed:** A backup of three replicas, restored to two nodes, gave a cluster with one. The exit code was 0, and that number cannot be raised later.
- **Cause:** Only a backup of five replicas was held against the number of nodes.
- **Fix:** Two named nodes need `--replicas 1`, unless the backup's cluster kept one too. A single node, and a rehearsal with `--local`, go on as before. The last line says that the number is for good.
- **Cost:** A script that restores to two nodes needs that flag.
- **Test:** `internal/tools/cli/testdata/backup.txtar`.
