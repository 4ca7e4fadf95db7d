# A reader's small key lists ran a node out of memory

- **Found by:** A model tester, on a build between releases.
- **How it showed:** 500 calls of `POST /v1/key-lists` with 66 KB each got replies of 10 MB, and killed a node of 3 GiB. One template could build a key of 5 GB.
- **Cause:** No share counted what the call built, and nothing bounded a template's fields, a row's cells or the call's time.
- **Fix:** The call holds its worst case in the caller's share before it reads, and ends with its context or after 30 s. A template has at most 32 fields, a key is given up as soon as it is too long, and a row has at most 200,000 cells.
- **Cost:** One caller can have from three to about 200 lists read at once, by their size.
- **Test:** `TestKeyListsCountInTheirCallersShare`, `TestKeyLists` and `TestAKeyListIsNotReadForACallerWhoHasGone` in `internal/api/httpapi`.
