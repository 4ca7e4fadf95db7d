# A merge puts back a field that an overwrite left out (open)

- **Found by:** A search of an executable model of the rules.
- **How it showed:** A target removed a field, a later overwrite also left it out, and the merge put it back.
- **Cause:** The overwrite did not alter that path, so it does not block the merge.
- **Fix:** None tried.
- **Cost:** None.
- **Test:** `TestSpec/known_conflicts/overwritten`, which is expected to fail.
