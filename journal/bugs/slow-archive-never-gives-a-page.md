# A slow archive never gave an audit its page

- **Found by** a model tester, with records of 100 KB behind a link of 20 Mbit/s.
- **Showed as** "it has not answered in 5s" at every attempt, while bytes never stopped arriving.
- **Cause:** read-ahead asked for up to half the cache at once, and each request had 5 s in all.
- **Fix:** [requests end only for silence, and read-ahead follows the link](../archive-limits.md#a-slow-link).
- **Cost:** a request that hangs while others get bytes fails after 30 s, not 5. A page of over 32 archived rows from one group waits for one more batch.
- **Tests:** `TestEveryAttemptAtAnAuditOfASlowArchiveGetsAPage`, and those in `store/archive/readahead_test.go`.
