# returned-target-is-not-listed

- **Found by:** A search of a model of the rules.
- **Showed as:** Two rollbacks name one change, and the first is undone. The second said 0 open over the bad value, whether it had found the key already undone or had reverted a later target.
- **Cause:** Only keys with the outcome `conflict` or a flagged change were listed.
- **Fix:** A key whose target has come back is listed as `derived`, and can be merged.
- **Cost:** When a rollback is undone, its trace reads two changes for each key.
- **Test:** `TestSpec/intent/an_already_undone_target_comes_back`, `…/an_older_target_comes_back_past_a_revert`.
