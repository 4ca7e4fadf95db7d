# After a function panicked, its caller's writes were refused as nested

- **Found by:** A model tester, on a running cluster.
- **How it shows:** A Go handler recovers from a panic in a transaction's function, and records the failure with `Update`. That was `invalid`. A deferred `Put` was too, but only while another goroutine was inside a function. `runtime.Goexit` did the same. In Python, a pool's process that was forked inside a function refused writes for the rest of its life.
- **Cause:** Deferred functions run on top of the stack that panicked, so the frames that marked the run were still there. A forked process has a copy of the run, which never ends.
- **Fix:** The frames spell a run's number, which counts only until the run ends. A number whose function did not return is never used again. To recover and panic afresh would have lost the first stack, and missed `Goexit`. A Python run counts only in its own process.
- **Test:** `client.TestACallerMayWriteOnceItsFunctionHasPanicked`, and `test_a_process_that_was_forked_in_a_function_may_write_later` in python/test_runs.py.
