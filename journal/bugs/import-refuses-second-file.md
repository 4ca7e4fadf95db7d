# An ordinary second file, or a dated title, was refused

- **Found:** a model tester imported 66 cases with 0.2.0 and with the strict import, and tried each flag that a refusal named.
- **How it showed:** after a file with the postal code `01234`, one with only `90210` needed `--type`. In the other order, the advised `--type zip=number` failed on `01234`. The title `Date:,2027-01-05,` needed `--header-line`.
- **Cause:** every difference from the stored type was refused, even where the stored values could only be text. The colon made `Date:` look like an ID.
- **Fix:** a column is text if most stored records have text there, and that includes a code or three different words. Text loses nothing of a cell. One or two words do not count, as a field of amounts may be mostly `n/a`. A title that ends in a colon is like no key that does not.
- **Cost:** a column that is refused for stored text first reads up to 100,000 records.
- **Left:** a last row such as `3,Cy Day,trailer,50` needs `--all-rows`. Any rule that passed it would also pass `9999,Total,All regions,600`.
- **Test:** `TestAColumnMustHaveTheTypeOfTheStoredRecords` and `TestALabelAboveTheHeaderIsATitle` in internal/tools/intake.
