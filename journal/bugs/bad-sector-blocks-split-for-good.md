# One bad sector kept a node from ever making a group's heirs

- **Found by:** A model tester.
- **How it showed:** The node retried the split without end, and both heirs stayed a replica short.
- **Cause:** A split copies the catalog and the open segment, and the copy failed at the sector. Garbage in the same place was simply copied, and mended later. A catch-up copy carried the catalog over in the same way.
- **Fix:** Those copies put zeros in place of a sector that fails three times. The heirs then have ordinary damage, which checksums find and peers mend.
- **Cost:** None.
- **Tests:** `column.TestAnHeirInheritsABadSectorAsDamage`.
