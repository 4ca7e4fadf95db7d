# A split stopped its shards while it copied the retry rows

- **Found by** a model tester.
- **How it showed.** After 3 million keyed overwrites, a split held every write to the group for 5 to 7 s.
- **Cause.** All tables were copied after the parent's seal, and the retry table holds up to twenty minutes of writes.
- **Fix.** It is copied with the heads, while the parent serves. The store notes in memory what changes in it from then on, and only that follows the seal. Past 524,288 such rows, or after a copy from a peer, the whole table is copied as before.
- **Cost.** Memory for those rows, between a split's plan and its end.
- **Test.** `TestADivisionCopiesOnlyTheRowsThatCameAfterItsPreparation` in internal/store.
