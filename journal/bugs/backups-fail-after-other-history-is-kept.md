# After a contradicted history was kept, backups failed with no way on

- **Found by:** A model tester, following the runbook.
- **How it showed:** Every backup to the usual place failed as "altered".
- **Cause:** The place held the history that had been dropped. The refusal is right, but it named neither that cause nor a cure.
- **Fix:** The error names both: `--full`, or a new place. A restore of the older backup gives the dropped history, which is what it is kept for; beside the running cluster it stops, as the vouch came after it.
- **Cost:** None.
- **Test:** `TestAlteredHistoryIsNeitherRestoredNorBackedUp` checks the message. `--full` was tried on real nodes.
