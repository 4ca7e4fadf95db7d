# The line of dashes under a header was imported as a record

- **Found by:** A model tester, as a lead. A unit test showed it.
- **How it showed:** A table from sqlcmd or in Markdown gave a record with the key `--`. Its dashes also counted towards the types of the columns.
- **Cause:** The line has a cell for each column.
- **Fix:** A first row whose cells are only dashes is refused, in imports and in lists of keys.
- **Cost:** If such a row is a record, it needs quotes or `--all-rows`.
- **Test:** `intake.TestALineOfDashesUnderTheHeaderIsNoRecord`.
