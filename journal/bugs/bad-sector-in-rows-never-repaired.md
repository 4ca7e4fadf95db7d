# A bad sector in the rows was never repaired

- **Found by** a model tester, on release 0.1.0.
- **Showed as** some keys failing through every node for good, as their leader met `EIO` in a table.
- **Cause:** only Pebble's own reports of corruption counted as damage.
- **Fix:** a read of a table or of the manifest that fails twice with a disk's error is corruption, so the store is rebuilt. An unreadable receipt or scrub note counts as missing. An unreadable log still stops the node: to cut it short after what may be a passing fault would lose entries.
- **Cost:** none.
- **Test:** `TestABadSectorIsDamage`.
