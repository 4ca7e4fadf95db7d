# A merge was offered although a linked conflict could not be merged

- **Found by:** a model tester.
- **How it showed:** the console previewed a merge that was then refused, and `mergeable` counted the conflict.
- **Cause:** both went by the key's own history, while a merge is of its whole set.
- **Fix:** `no_merge` and, from format 4, the filter and the facet `mergeable` ask about the set. A job that was reviewed before format 4 keeps its conflicts. `merged` stays, for a merge alone.
- **Cost:** a count, preview or job that uses `mergeable`, and a list with values, search the set of each linked conflict. `mergeable=false` now has every key of such a set.
- **Test:** `TestEachRecordsFateIsShownBeforeConfirming/stuck` in internal/api/console.
