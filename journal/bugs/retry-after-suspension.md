# A client could resend a write long after its deadline

- **Found by:** A model tester, from the code.
- **How it showed:** A client whose machine was suspended during a retry's pause would send the write again on waking, when the cluster may have forgotten the first attempt.
- **Cause:** The deadline was checked before the pause, and by a clock that stops in a suspension.
- **Fix:** The Go and Python clients check after the pause too, by both clocks.
- **Cost:** A step forward of the wall clock, by over a minute, can end a call's retries early.
- **Test:** `TestNoRetryFollowsALongSuspension` in `client`, and `test_no_retry_follows_a_long_suspension` in Python.
