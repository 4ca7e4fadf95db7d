# Every transaction could fail with no alert

- **Found by:** Two model testers, one of them under a real Prometheus.
- **How it showed:** A read-only cluster refused every transaction as `unavailable`, and no alert fired. Slow transactions raised none either, and the failed calls were counted as `ok`.
- **Cause:** Both alerts selected `call="write"`. A single transaction was served as a batch of one, which succeeds when its item fails.
  The same kind, found by reading: a write that failed as a whole, as on a node that cannot confirm the sign-in policy, counted no items, so `RecantWritesFailing` missed that too.
- **Fix:** The alerts select transactions too. A single transaction is counted by its own result. Items are counted in one place, by what the caller is told.
- **Test:** `service.TestMetricsCountRequestsAndItems`, and `packaging/alerts_test.yml`.
