# The Python client refused a large checkpoint

- **Found by:** A model tester, from the code.
- **How it showed:** A call of `/v1/verify` or `/v1/checkpoints` with a body of over 16 MiB was `too_large`, though a node takes 56 MiB.
- **Cause:** The client knew of a larger limit only for batches.
- **Fix:** It has each call's own limit.
- **Cost:** None.
- **Test:** `test_a_checkpoint_may_be_larger_than_other_bodies`.
