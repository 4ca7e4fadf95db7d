# Two files gave one field two types

- **Found:** a model tester imported two files under one prefix. Only one had a postal code with a leading zero, so its codes were stored as text and the other's as numbers. Both exited with 0.
- **Cause:** a column's type came from its own file alone.
- **Fix:** a type that was not given with `--type` must be the one that most of the prefix's stored records have. See [strict-import](../strict-import.md).
- **Cost:** one page of a scan, or up to 100,000 records if a column is new. A field that first appears later than that is not compared, nor are two imports that begin at once.
- **Test:** `TestAColumnMustHaveTheTypeOfTheStoredRecords` in internal/tools/intake, and `files.txtar` in internal/tools/cli.
