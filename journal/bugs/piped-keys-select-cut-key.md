# A piped list of keys that was cut short selected another record

- **Found by:** A model tester, reading the fix of [piped-import-stores-cut-row](piped-import-stores-cut-row.md).
- **How it showed:** In a unit test. A pipe that ended inside `policy/123` gave `policy/12`, and no error, so a rollback would have taken in a record that nobody had listed.
- **Cause:** That fix knew a pipe only where input is read twice. `--keys-file` reads it once.
- **Fix:** The last key of a piped list or table fails if it has no line end.
- **Left:** A writer that dies between lines gives a shorter list, whose keys were all meant. The command says how many it read.
- **Cost:** Programs that pipe keys must end the last line.
- **Test:** `intake.TestAPipedListMustEndItsLastKey`.
