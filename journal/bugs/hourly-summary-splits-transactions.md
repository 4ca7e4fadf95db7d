# A summary by hour divided transactions

- **Found by:** A model tester, on real processes.
- **How it showed:** Transactions across groups ran as an hour ended. The summary had 1,240 and 1,420 changes where the audits had 1,256 and 1,404.
- **Cause:** Hours went by versions, and filters by commit times.
- **Fix:** A change counts in the hour of its commit. The stored counts still go by versions, so the rows of lags say where a change may have crossed an hour, and those ranges are read one by one. That holds for old history too.
- **Cost:** For each hour's end that a transaction crossed, a summary by hour reads some changes, from the archive if they are there.
- **Test:** `TestAChangeCountsInTheHourOfItsCommit`, in internal/audit.
