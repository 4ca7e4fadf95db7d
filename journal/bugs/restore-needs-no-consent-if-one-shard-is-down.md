# A restore dropped later changes unasked if one group of the old cluster was down

- **Found by** a tester (a model).
- **Showed:** The old cluster served 8 of 12 shards, and had 100 changes after the backup. `restore` without `--accept-loss` exited 0.
- **Cause:** The one summary of all shards failed, and any failure was taken for a cluster that is gone.
- **Fix:** A cluster is gone only if none of its addresses takes a connection. One that answers in part, refuses the token, hangs, is fenced or stands by needs `--accept-loss`.
- **Cost:** So does a dead cluster behind a proxy that still listens.
- **Test:** `cli.TestScripts/consent`.
