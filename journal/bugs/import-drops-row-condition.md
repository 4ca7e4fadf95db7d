# An import with --overwrite ignored two ways of giving a row's version

- **Found by:** A model tester.
- **How it showed:** CSV with `key,value,if_version`, and JSON with `"version": null`, both erased a later edit and exited with 0. The CSV's row was stored whole, as an object.
- **Cause:** The guard against a widened export knew only a column called `version`. A null version counted as none at all.
- **Fix:** The guard knows all three names of a version's column. A null version is an empty one, so the row only creates.
- **Cost:** Such a table is refused unless `--key key` says to store whole rows.
- **Tests:** `importer.TestAnOverwriteDropsNoConditionInSilence`.
