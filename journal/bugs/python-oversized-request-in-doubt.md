# The Python client left an oversized request in doubt

- **Found by:** Model testers, as leads.
- **How it showed:** A body over 16 MiB, or a key of 100 KB, was sent again for 30 s and ended as `outcome_unknown`.
- **Cause:** The node refuses such a request unread, so the client saw a broken pipe, or a 431 that it took for a proxy's page.
- **Fix:** The client refuses it as `too_large` before it sends. A 413, 414 or 431 from anyone is `too_large` too.
- **Cost:** None.
- **Test:** `test_a_request_past_a_limit_is_refused_and_not_left_in_doubt` in `python`.
