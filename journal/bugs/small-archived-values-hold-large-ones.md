# Undoing a unit of small archived values held the large ones that they are built from

- **Found by:** The model that fixed [archived units](archived-units-stall-undo-and-scans.md), by reading.
- **How it showed:** In a test, reverting to values of 1 KiB held the copies of 1 MiB under them. A unit may have 1,000 keys.
- **Cause:** A fragment kept every record that it had needed from the archive. A small value may be a delta on a whole copy of 1 MiB.
- **Fix:** The value is built outside the write lock, and only that is kept. A unit's restored values are within 3 MiB.
- **Cost:** None. A fragment is now repeated once for each such value, and not once for each of its records.
- **Test:** `store.TestAFragmentDoesNotHoldWhatItsValuesAreBuiltFrom`.
