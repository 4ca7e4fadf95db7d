# Behind nginx, Python reported an applied write as `unavailable`

- **Found by:** a model tester.
- **How it showed:** A node applied a `put` and died. nginx sent the request to another node by itself, and passed on that one's refusal.
- **Cause:** Single writes went as PUT and DELETE, which a proxy may repeat.
- **Fix:** They go as `POST /v1/write`.
- **Cost:** None.
- **Test:** `test_no_write_goes_by_a_method_that_a_proxy_may_send_again`.
