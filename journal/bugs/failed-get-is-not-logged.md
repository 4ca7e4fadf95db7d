# A get that failed was not logged, or was logged as `code=ok`

- **Found by:** A tester (a model).
- **How it showed:** A get with 403 had no line. One with 503 was logged as slow, with no error.
- **Cause:** A get's failure is its record's, and the log looked among the items only of a write.
- **Fix:** It looks among a get's records too, and an outage there gains the request's ID.
- **Cost:** One pass over a reply's records.
- **Test:** `TestACallCanBeFoundByItsRequestID`, in internal/node.
