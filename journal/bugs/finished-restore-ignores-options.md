# A restore that had all but ended ignored new options

- **Found by:** A model tester, from the code, before release.
- **How it showed:** Run again with other nodes, replicas or groups, it exited 0 with the cluster of the first run.
- **Cause:** Only the backup was compared.
- **Fix:** The layout is compared too, and the refusal says which options finish it.
- **Cost:** None.
- **Test:** `TestARestoreThatHasAllButEndedRefusesOtherOptions`.
