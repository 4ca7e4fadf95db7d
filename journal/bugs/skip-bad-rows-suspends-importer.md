# With `--skip-bad-rows`, an import sent the rows that a guard refuses

- **Found by:** A tester (a model).
- **How it showed:** One row of 30,000 broke a guard in the mode `suspend`. It was sent, the actor was suspended, and the import stopped with under 6,000 rows written.
- **Cause:** With that flag the check only reads the file to its end, and the pass that writes knew no guards.
- **Fix:** The pass that writes judges each row that a guard binds, as the check does, and sends none that fails. That also spares the actor if a record changes between the passes. A limit still counts only the file.
- **Cost:** Under a guard, each row is judged twice by the tool, and its record is read before it is written.
- **Test:** `TestARowThatIsSkippedSuspendsNobody`, in internal/tools/importer.
