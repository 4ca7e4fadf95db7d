# A piped import stored a last row that had been cut short

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. A pipe that ended inside `1500` gave the amount 15, and no error.
- **Cause:** A pipe whose writer dies ends like any other. Cut JSON does not parse, but cut CSV does.
- **Fix:** A piped table's last row fails if it has no line end, so nothing is written.
- **Left:** A writer that dies between rows gives the same bytes as a shorter table, so only its exit status can tell. Each row that is stored is then right. A named file needs no last line end, as editors leave it out.
- **Cost:** Programs that pipe CSV must end its last row.
- **Test:** `intake.TestAPipedTableMustEndItsLastRow`.
