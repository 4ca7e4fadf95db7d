# One short stall of a node failed a call that was past RetryFor

- **Found by:** A model, from [a test that failed once](verify-test-outgrows-its-client.md).
- **How it showed:** With the nodes paused for two seconds, a `recant verify` that had outlasted `--retry-for` failed with `no answer to a probe`. The manual says that only the context ends an attempt that a live node is working on.
- **Cause:** One missed probe closed the connection, so that its calls could go elsewhere. A call that was past `RetryFor` could not.
- **Fix:** The connection stays open for such a call, if the node has been heard since it began, until a probe has gone unanswered for 12 s. Its other calls leave as before. Nothing is sent again later than it was.
- **Cost:** If the node stays silent, that call fails 12 s later than it did.
- **Gets and writes** share a stream, and were [fixed later](stall-ends-last-get-or-write.md).
- **Test:** `TestACallPastRetryForOutlastsStallsOfItsNode` and its neighbours, in client.
