# A bad sector at a catalog's end failed every checkpoint that added to it

- **Found by:** A model tester, reading the code.
- **How it showed:** In a unit test. A failed checkpoint stops the node, and the sector outlasts a restart.
- **Cause:** The system reads a page before it changes part of it, so the append failed.
- **Fix:** The catalog is replaced by a copy, with zeros for what cannot be read, and the append is repeated. Peers mend what was lost.
- **Cost:** None.
- **Test:** `column.TestACatalogGrowsPastABadSector`.
