# A salvaged set was written in part, when a record had since got its row's value

- **Found by:** Two model testers, on real processes.
- **How it showed:** A lost sale took the stock from 10 to 9, and so did another after the recovery. The import wrote the lost order alone, and exited with 0.
- **Cause:** A row whose record has its value counted as unchanged whatever its condition, and left the set.
- **Fix:** If any row of a set is still to be written, such a row fails it, unless the record's version has the row's own reason. An unchanged row whose condition holds is written with the others, and so is one with `resolves` whose value is no change.
- **Cost:** Going on with a set that was written in several transactions needs the role `auditor`, and rows with reasons.
- **Tests:** `importer.TestASetFailsIfARecordHasSinceGotItsRowsValue` and `importer.TestASetsRowSettlesItsConflictThoughItKeepsTheValue`.
