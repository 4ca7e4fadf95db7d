# `if_clean` kept places for any number of fields

- **Found by:** A model tester, on real nodes.
- **How it showed:** A plan marked 20,000 records. A writer then saved 120 times with `if_clean`, and each save declared a lookup of another field in `scans`. Two nodes grew from 120 MB to 268, with `--cache=64MiB`. One write may declare 1,000 lookups.
- **Cause:** A leader keeps [the places of the damaged keys](if-clean-misses-scans.md) for a minute, by prefix and field. A declared lookup needs no index, so the caller chose how many copies there were.
- **Fix:** For each rollback it keeps those of the indexed fields, and in all it keeps those of one other. The same saves then level off under 190 MB. Unindexed lookups that take turns read the damaged records each time.
- **Left:** An indexed field that is asked about still takes about 200 bytes for each damaged key, outside `--cache`.
- **Test:** `TestPlacesAreKeptForIndexedFieldsAndOneOther` in internal/conflict/index.
