# An older whole read let a put of a newer part erase fields

- **Found by:** A model tester, on the fix of [put-of-partial-read-erases-fields](put-of-partial-read-erases-fields.md).
- **How it showed:** A caller read a record whole, another added a field, and the first read one field and put that back, declaring both reads. If either was a scan, or the second a query, the new field was erased.
- **Cause:** A page names no versions, so any whole read made up for a partial page, and a whole page for any part.
- **Fix:** A page's time stands in. A partial page showed the version that the put replaces, unless that is later. A whole one makes up only for versions up to its time.
- **Cost:** A transaction's version can lie just past the time of a page that shows it. In that moment a put that declares both a whole page and a part may be refused, and an older whole read still makes up for a partial page.
- **Test:** `readset.TestAnOlderWholeReadDoesNotMakeUpForAPage`.
