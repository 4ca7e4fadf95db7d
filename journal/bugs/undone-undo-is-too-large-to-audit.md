# The undo of an undo could be a transaction of any size

- **Found by:** A model tester.
- **How it showed:** Undoing the undo of 900 records of 90 kB wrote 81 MB as one transaction. `recant audit` then always failed.
- **Cause:** A unit of one transaction was not measured, as a caller's is within 3 MiB. An undo's or a resolve's need not be.
- **Fix:** Those are measured too. The limit on values before and after is the same both ways, so what was undone as one can be put back as one. Pages pass what is already written, as in [undone-unit-blocks-history](undone-unit-blocks-history.md).
- **Cost:** An oversized undo of 0.3.0 can be undone only with `split_large_units`.
- **Tests:** `sim.TestAUnitIsHeldToTheValuesThatItReplaces` and `sim.TestAUnitIsHeldToItsRowsInIndexes`.
