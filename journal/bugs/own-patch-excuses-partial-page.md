# After a caller's own patch, an older whole read let a put erase fields

- **Found by:** A model tester, on the first fix of [older-whole-read-excuses-newer-part](older-whole-read-excuses-newer-part.md).
- **How it showed:** A caller read a record whole, and another added a field. The first scanned or queried one field, patched the record, and then put it on that patch's version, declaring both reads. The new field was erased.
- **Cause:** A partial page from before the replaced version counted as the oldest possible one, so any whole read made up for it.
- **Fix:** The node reads which version the record had at the page's time. To go by the time alone would refuse a caller who had read that very version whole.
- **Cost:** That read, as on the other page.
- **Test:** `TestAnOwnPatchDoesNotMakeUpForAPartialPage`, in `client`.
