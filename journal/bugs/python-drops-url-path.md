# The Python client dropped the path of its URL

- **Found by:** A model tester, with a script.
- **How it shows:** With `https://gateway/recant`, every call and its token went to the gateway's root.
- **Cause:** Only the URL's host was used.
- **Fix:** The path is used, as the command line uses it. A URL with a query, a fragment or a user is refused.
- **Test:** `test_the_path_of_a_url_is_used`, in python/test_runs.py.
