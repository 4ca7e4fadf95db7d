# Service().Write hid a lost attempt

- **Found by** a model tester.
- **How it showed.** An applied write was reported as `unavailable` in its item, after the first reply was lost. Python's `call` did the same.
- **Cause.** The retries looked only at the call's own error.
- **Fix.** They look at the items of a write too, keep each success, and report `outcome_unknown` for an item that some attempt may have applied.
- **Cost.** Such a call now takes up to `RetryFor` while a shard is down.
- **Test.** `TestTheServiceRetriesTheItemsOfAWrite` in client, and `test_a_batch_through_call_does_not_hide_a_lost_attempt` in python/test_recant.py.
