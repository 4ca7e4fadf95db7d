# dry-run-divides-linked-pairs

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** Under edits, a dry run counted one key of a linked pair as resolved and the other as skipped.
- **Cause:** Each group judged the set when it came to its own key.
- **Fix:** A dry run judges every key as of the version of its own record.
- **Cost:** It does not count the edits made while it runs. Each linked key that has changed takes one more call.
- **Test:** `TestADryRunGivesLinkedConflictsOneFate`.
