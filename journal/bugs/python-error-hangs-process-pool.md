# A recant.Error could not be unpickled

- **Found by** a model tester.
- **How it showed.** An error in a worker hung `multiprocessing.Pool` for good.
- **Cause.** Pickle rebuilds an exception from its joined message alone.
- **Fix.** `Error.__reduce__` keeps every field, for `PartlyApplied` too.
- **Cost.** None.
- **Test.** `test_an_error_passes_between_processes` in python/test_recant.py.
