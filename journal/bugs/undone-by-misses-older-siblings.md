# undone-by-misses-older-siblings

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** Undoing one listed revert of a unit of 20 keys undid them all, and `undone_by` counted one.
- **Cause:** The search for undone reverts stopped at the oldest listed version, and siblings can be older.
- **Fix:** It goes down to the first target. A count that is stored may be low, so a status reads the keys again where a list with units undid fewer reverts of the earlier rollback than it reverted keys.
- **Cost:** Such a status reads history, for up to 5 seconds.
- **Test:** `TestUndoneByCountsTheOlderSiblingsOfAListedRevert`.
