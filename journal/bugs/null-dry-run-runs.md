# A null `dry_run` ran the rollback

- **Found by:** A model tester, from the code.
- **How it showed:** A rollback or a bulk resolution with `"dry_run": null`, as a script's unset variable gives, was taken for a real one. A null `as_of` was taken for none.
- **Cause:** Nulls were refused only inside the filter.
- **Fix:** They are refused for these two fields too.
- **Cost:** A program that sends null for false must leave the field out.
- **Test:** `TestRefusalsSayWhatIsWrong` in `apijson`.
