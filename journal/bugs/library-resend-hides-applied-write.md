# An HTTP library's own repeat can report an applied write as `unavailable`

- **Found by:** the fault suite.
- **How it showed:** Go's HTTP client repeats a request that has an `Idempotency-Key` when its connection breaks, and a proxy may repeat a PUT or a DELETE. The caller sees only the last attempt's answer.
- **Cause:** A node that cannot reach the shard gets the same bytes for a repeat as for a first attempt, and cannot look the key up.
- **Fix:** None; it is open. Any true "not applied" for the one is a false one for the other. So the only cure at the node is never to say `unavailable` or `overloaded` to an HTTP write, which would turn each clean stop and each overload into an unknown outcome for all callers. The Go and Python clients are not affected.
- **Cost:** With such a library or proxy, send the request again until it gets another answer, or use `POST /v1/write` with the key in each item.
- **Test:** `TestAWriteThatTheHTTPLibrarySendsAgain`, which is expected to fail.
