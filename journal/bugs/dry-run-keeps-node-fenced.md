# After a vouch, a node stayed fenced for a dry run that never committed

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** Only the returning leader had logged the record of a bulk resolve's dry run. It kept its data, and the status asked the operator to give that order again.
- **Cause:** Every system record but a token's counted as an order.
- **Fix:** The records of a dry resolution, and of a plan that has not started and marks nothing, do not count. They are still exported.
- **Cost:** None.
- **Tests:** `orders.TestADryRunIsNoOrder`.
