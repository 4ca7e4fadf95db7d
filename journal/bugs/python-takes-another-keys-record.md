# Behind nginx, Python's get returned another key's record

- **Found by:** A model tester, on real processes. Release 0.3.0 has it.
- **How it showed:** With `proxy_pass http://node/;`, a get of `page/a//b` gave the record `page/a/b`.
- **Cause:** Given a path there, nginx decodes and tidies the request's. The client did not compare the reply's key with its own.
- **Fix:** If a key could be tidied, and the reply is not that key's record, the client asks again with the key in a body. The console always does so for such keys. A node cannot tell, so the manual says how to set nginx up for other programs.
- **Cost:** A second call for such a key that is absent.
- **Test:** Python's `test_a_proxy_that_tidies_paths_gives_no_other_record`. The console's part has none.
