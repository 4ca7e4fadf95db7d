# A salvaged write was not tied to the salvaged write that it had read

- **Found by:** A model tester, in [the fix of a salvage's reads](salvage-drops-declared-reads.md).
- **How it showed:** A bad rate and a premium built on it were both lost, and both imported. Undoing the rate left the premium in no list.
- **Cause:** A read of a salvaged version was replaced by that version's own reads. The file cannot name the version that the import will give it.
- **Fix:** The row keeps its read of the lost version, so the recovery's trace lists it for review. Rows of one set need not, as they are undone together.
- **Cost:** Such rows are listed even if their sources were sound. They are in the recovery's list, and not in that of a later undo of the imported source.
- **Tests:** `salvage.TestARowDeclaresWhatItsLostChangesWereBuiltOn`.
