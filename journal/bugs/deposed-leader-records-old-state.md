# A deposed control leader's late write left a wrong state on record

- **Found by** a model tester. An active node's record said `draining`.
- **Cause.** The record was overwritten with no condition.
- **Fix.** The leader reads the record, leaves it unless it is older, and writes with `if_version`.
- **Cost.** One read for each change. The record has a new field, `cluster`.
- **Test.** `TestADeposedLeadersLateRecordOfANodeChangesNothing`.
