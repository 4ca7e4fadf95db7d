# An import's check asked no guard about a row whose record was deleted

- **Found by:** A tester (a model).
- **How it showed:** After an import was undone, a corrected file with one breach passed `--dry-run`, was written in part, and got its actor suspended. `--recreate` did the same.
- **Cause:** Such rows left the check by a branch of their own, before the guards were asked.
- **Fix:** One function, `judge`, takes every row once it has its last condition. So does a row of a set that changes nothing, but is written to hold its version.
- **Cost:** None.
- **Test:** `TestGuardsJudgeARowThatRevivesItsRecord` and `TestGuardsJudgeARowThatItsSetWritesUnchanged`, in internal/tools/importer.
