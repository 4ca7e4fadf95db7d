# An unavailable item landed after its successor

- **Found by** a model tester.
- **How it showed.** A node that could not yet place an item's read refused it as `unavailable`, and applied the record's next item. The client's retry then put the first after the second.
- **Cause.** The check of reads judged each item alone.
- **Fix.** After `unavailable`, that record's later items get it too.
- **Cost.** None.
- **Test.** `TestNoItemOvertakesOneOfItsRecordThatWillBeSentAgain` in internal/api/service.
