# A trace crossed one large transaction a nanosecond at a time

- **Found by:** A model tester.
- **How it showed:** After a transaction of 85 writes with 1,000 declared lookups, any rollback of an earlier change stayed `running`.
- **Cause:** A window holds each change that was committed by its end, even one stored later. Those changes overfilled it, so the driver shortened the next window, which had them all again.
- **Fix:** A change that lies across either end of a window does not count towards filling it. So one window reaches the transaction, and the next passes all its members.
- **Cost:** None. Such changes were held before too.
- **Limit:** They are bounded only by what was in flight at one moment.
- **Tests:** `trace.TestALargeTransactionTakesFewWindowsToPass`.
