# Behind Apache, no key with a slash could be read

- **Found by:** A model tester.
- **How it showed:** From Python, 22 of 24 keys gave `unavailable`.
- **Cause:** Slashes were sent as `%2F`, which Apache refuses.
- **Fix:** Both that client and the console leave them as they are. A key with an empty or dotted segment goes in a body from Python, and so takes no turn. The console still encodes those.
- **Test:** `test_a_proxy_that_refuses_encoded_slashes_serves_every_key` in python/test_recant.py.
