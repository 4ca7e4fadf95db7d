# A split kept a deleted index's rows, and the next index served their records

- **Found by:** A model tester, on real processes.
- **How it showed:** An index on `salary/` was deleted while a group split. An index on the same field of `claim/` then took its slot, and gave salary records to a token that was limited to `claim/`.
- **Cause:** `Layer.Drop` took a prefix and a suffix, and was given the two ends of a range. So the heirs' early copy lost the tables below 117 only, and indexes begin at 128. A new index took a free slot for empty, and a lookup never checked a candidate's prefix.
- **Fix:** `DropAll` and `DropBelow` each take one string. A row outside the index's prefix names no candidate, which covers the disks that hold such rows. A slot is emptied when it is taken.
- **Cost:** A split during which an index is created copies its tables at the seal, as it does after a deletion.
- **Tests:** `TestHeirsLackTheRowsThatWereDroppedAfterTheirPreparation` in internal/store, and `TestAnotherIndexsRowsNameNoCandidate` in internal/query/upkeep.
