# `rollback list` said 0 open while a rollback waited to be traced again

- **Found by:** A model tester, on the fix of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md).
- **How it showed:** A rollback had 100 open conflicts. After a finalize with full disks or the archive away, the list said 0, and the gauge of open conflicts was gone.
- **Cause:** The API's row said `behind`, which the command, the console's list and the metrics all ignored.
- **Fix:** The lists show no count for such a row. The gauge keeps its last value, and the rollback can count as stalled. A row is also `behind` if it is cancelled and not yet traced to its cut, or its trace has been at work for over a second.
- **Cost:** A script may find `unknown` in that column.
- **Test:** `TestTheListSaysWhichRollbacksAreBehind` in internal/verify/sim, `TestTheListGivesNoOpenCountOfARollbackThatIsBehind` and `TestARollbackThatIsBehindKeepsItsCountAndCanStall`. The console's part has none.
