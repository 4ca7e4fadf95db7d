# An older whole read let a put of a newer part erase fields

- **Found by:** A model tester, on the fix of [put-of-partial-read-erases-fields](put-of-partial-read-erases-fields.md).
- **How it showed:** A caller read a record whole, another added a field, and the first read one field and put that back, declaring both reads. If either was a scan, or the second a query, the new field was erased.
- **Cause:** A page names no versions, so any whole read made up for a partial page, and a whole page for any part.
- **Fix:** A page's time stands in. A partial page showed the version that the put replaces, unless that is later. A whole one makes up only for versions up to its time.
  That alone misjudged, both ways, a page whose time lay between a transaction's commit time and the record's version. So where a page is older than the replaced version and the verdict can depend on it, the node reads which version the record had at the page's time.
- **Cost:** One more read for such a put, shared by a batch's puts with the same page time. A put that declares the replaced version whole, or no part, needs none. If that read fails the put is refused with its error, as with the archive down and a page from before `--keep-local`.
- **Test:** `readset.TestAnOlderWholeReadDoesNotMakeUpForAPage`, and `TestAPutIsJudgedByWhatAPageShowedOfATransaction` in `client`.
