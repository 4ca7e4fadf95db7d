# A merge put back a field that an overwrite had left out

- **Found by:** A search of an executable model of the rules.
- **How it showed:** A target removed a field. A later overwrite, or another rollback's restore, also left it out, and the merge put it back.
- **Cause:** Neither altered that path, so neither blocked the merge.
- **Fix:** A change that replaces the whole record, and owes nothing to the target, blocks a merge that would put back a field which it lacks.
  An overwrite that has the target's value is still taken to have copied it. The model, with its excuse for this case taken out, passed 100,000 random histories.
- **Cost:** Fewer merges are offered.
- **Test:** `TestSpec/reviews/overwritten` and `TestSpec/reviews/restored`.
