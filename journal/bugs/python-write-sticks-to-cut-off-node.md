# Python's batches stayed with a node that was cut off

- **Found by** a model tester.
- **How it showed.** Every item failed as `unavailable` for 30 s, while a majority was serving.
- **Cause.** Only a call's own error moved the client on, and a batch fails in its items.
- **Fix.** Items' errors move it on too, for `write` and for `call`.
- **Cost.** None.
- **Test.** `test_a_batch_leaves_a_node_that_is_cut_off` in python/test_recant.py.
