# A replay of an undone rollback wrote wrong values

- **Found by:** a tester (a model).
- **Showed:** Invoices went back to a premium that had since been restored, and nothing was open.
- **Cause:** Nothing looked at `undone_by`, and the later revert was followed back to the target.
- **Fix:** Such a replay is `invalid`. A tainted version that another rollback has since reverted or resolved has no good value, and no function is called for it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** One undone revert stops the whole replay.
- **Test:** `replay.TestARollbackThatWasUndoneIsNotReplayed`.
