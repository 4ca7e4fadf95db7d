# Go's writes ignored a context's idempotency key

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** `Commit` and `Transact`, each called twice under one `WithIdempotencyKey`, were applied twice.
- **Cause:** Only unary calls read the context's key. Writes and transactions travel on streams, and made a random one.
- **Fix:** `Commit`, `Put`, `Patch` and `Delete` use it. Batches refuse items with no key of their own. `Edit`, `Update` and `Transact` refuse it, since a repeat sends another request. `Update` also refuses an `Op` other than put, which it ignored.
- **Cost:** A program that passes one keyed context to several calls must give the others a plain one.
- **Test:** `TestAContextsKeyIsObeyedOrRefused` and `TestAnUpdateIsNoPatch` in `client`.
