# One stall of a node ended a get or a write that was past RetryFor

- **Found by:** A model, by reading the fix for long calls, and then in a test.
- **How it showed:** A node was paused for two seconds while it worked on a call's last attempt. The Go client's get ended with `unavailable`, and its write with `outcome_unknown`. Both are true answers, but the manual says that only the context ends an attempt that a live node is working on.
- **Cause:** Gets and writes share a stream, which ended at the first missed probe so that its calls could go elsewhere.
- **Fix:** The stream stays open for such calls, [as the connection does for long ones](stall-fails-long-call.md). The others leave at once, even from a request that they share.
- **Which calls:** Those whose node was heard at least 500 ms after they were sent. The rule for long calls, any sign of life, was weighed and not built. On a busy stream it holds for nearly every call, so a program with a negative `RetryFor` and retries of its own would wait 12 s at each failover.
- **Cost:** If the node stays silent, such a call fails 12 s later than it did.
- **The Python client** has no probes, by its code. An attempt waits for `timeout` whatever is left of `retry_for`, as its manual says.
- **Test:** `TestAGetOrWritePastRetryForOutlastsAStallOfItsNode` and its neighbours, in client.
