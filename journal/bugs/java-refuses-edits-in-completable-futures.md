# Java edits in the common pool were refused as nested

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 17 of 20 separate edits were `invalid`, and 2,000 overflowed the stack.
- **Cause:** While `HttpClient.send` waits on a thread of that pool, the thread runs its other tasks.
- **Fix:** On such a thread the request is made from another, and the wait is a plain one. `sendAsync` would not do: it completes through that same pool, whose threads may all be waiting.
- **Cost:** One more hand-over for each such call.
- **Test:** `RecordsTest.editsInTheCommonPoolAreNotInsideEachOther`.
