# The clients' guards refused programs that only read

- **Found by:** A model tester, on a running cluster.
- **How it shows:** Inside a function, a helper's `transact` that saved nothing was `invalid`. So were a commit with only checks, and Python's `call` of a summary. Anywhere, a `datetime` as `as_of` or a `UUID` as a prefix was a `TypeError`. All worked in 0.4.0.
- **Cause:** The [guard against nesting](nested-transaction-applies-many-times.md) refused the call and not the save, and took every POST for a change. The [guard against an Enum's name](python-enum-field-reads-nothing.md) refused all but text and numbers.
- **Fix:** An inner run is refused when it saves. Go's transaction is refused at its commit, so that an ignored error of `Put` does not pass for success. Python knows which POSTs read, and sends any object that has its own `__str__`, other than an Enum's member.
- **Test:** `client.TestAFunctionMayCallWhatOnlyReads`, its namesake in python/test_runs.py, and `test_a_query_takes_what_has_a_text_of_its_own`.
