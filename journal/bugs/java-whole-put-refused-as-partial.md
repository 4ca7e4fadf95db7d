# A Java put was refused beside a read of some fields

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** An edit had read the record whole, and had also declared a read set of one field.
- **Cause:** It did not declare the whole read, as the other clients do.
- **Fix:** It does, in edits, jobs and transactions.
- **Cost:** None.
- **Test:** `RecordsTest.aRecordThatWasReadWholeIsPutBesideAReadOfSomeFields`.
