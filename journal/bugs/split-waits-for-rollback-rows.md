# A split stopped its shards while it divided every old rollback's rows

- **Found by:** a model tester, from the code.
- **How it showed:** on three real nodes with one group, after two plans and a rollback of a million keys, a split held writes for 12.1 s. With the fix it was 0.7 s.
- **Cause:** the table of rollbacks, which has a row for every key that any rollback has touched, was divided after the parent's seal.
- **Fix:** it is divided while the parent serves, as the retry rows are. Only the rows that were set meanwhile follow the seal. Past 524,288 such rows or 128 MiB, or after a copy from a peer, all are divided then as before.
- **Cost:** memory for those rows, between a split's plan and its end.
- **Test:** `TestADivisionCopiesOnlyTheRowsThatCameAfterItsPreparation` in internal/store, and `TestRowsSplitInTwoGoesComeOutAsInOne` in internal/rollback.
