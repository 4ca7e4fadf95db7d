# A batch that was sent again could reorder a key's writes

- **Found by:** A model tester, from the code.
- **How it showed:** An item that declared a read from a few seconds ahead was `invalid`, and its key's next item was applied. Sent again for another item's sake, the first could pass, and land last.
- **Cause:** Later items were held back only behind one that was `unavailable`.
- **Fix:** They are also held back behind a read from the next 20 minutes.
- **Cost:** Those later items fail too.
- **Test:** `TestNoItemOvertakesOneOfItsRecordThatWillBeSentAgain` in `service`.
