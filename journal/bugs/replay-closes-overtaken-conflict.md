# A replay closed an overtaken conflict

- **Found by:** a tester (a model).
- **Showed:** A record that lacked what a mistaken revert had undone was settled as right all along.
- **Cause:** Another rollback's revert was taken as stored.
- **Fix:** A tainted version that another rollback has since reverted or resolved has no good value, and no function is called for it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Such conflicts are `other_rollback`, and are settled by hand.
- **Test:** `replay.TestAnOvertakenConflictStaysOpen`.
