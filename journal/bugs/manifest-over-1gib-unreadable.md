# A manifest outgrew what could be read

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `backup create` saved a manifest of over 1 GiB, which nothing could open.
- **Cause:** A manifest named every run of every backup so far, and only reading had a limit.
- **Fix:** Each 1,024 runs of a group are listed in a piece that later backups share. Saving checks the limit too.
- **Cost:** Opening a backup reads those lists.
- **Test:** `TestAManifestDoesNotGrowWithTheNumberOfBackups`. The check in saving has no test, as it would take 1 GiB.
