# On a slow cluster, the drill did less damage than it said

- **Found by:** A rehearsal of CI.
- **How it showed:** Under the race detector on an overloaded machine, `TestRepeatedUndoOnAGivenCluster` saw no chain of derived records, and `TestAWideSpreadOnAgedRecords` 7% too few derived ones. No answer was wrong.
- **Cause:** Read from the code, and then shown on the drill's bookkeeping alone: the share could be used up before any derived record was saved, and any edit of a record counted as the one that had been charged for.
- **Fix:** The last few derived records must be built on another. Only an edit that read a tainted record settles a derived record's charge. Both tests are unchanged.
- **Cost:** None.
- **Test:** `TestSomeDamageSpreadsByAChainHoweverSlowTheSaves`, `TestSpreadIsChargedOnlyForDamageThatIsSure`.
