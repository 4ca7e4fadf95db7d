# restore-misses-overtaken-revert

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** On an overtaken key with one later edit, `restore` erased that edit and left the targeted revert in force.
- **Cause:** The edit became the onset.
- **Fix:** An overtaken key's onset is no later than its first target. A bulk `restore` skips such a key, since it brings back what a later rollback undid; a restore by key does it, and opens that rollback's conflict.
- **Cost:** None.
- **Test:** `TestSpec/scenarios/an_overtaken_key_is_restored…`, `TestSpec/intent/an_overtaken_key_is_edited`.
