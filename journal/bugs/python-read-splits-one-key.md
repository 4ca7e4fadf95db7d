# Python's read took a string for a list of one-letter keys

- **Found by:** A model tester, with a script.
- **How it shows:** `read("policy/1")[0].exists` is false for a record that exists.
- **Cause:** `list(keys)`, in the client and in a transaction.
- **Fix:** A string is one key, as it is one name in `fields`. The other lists go to the node as they are, which refuses a string.
- **Test:** `test_a_string_is_one_key`, in python/test_runs.py.
