# A rule refused a good record for the order of its members

- **Found by:** A tester (a model).
- **How it shows:** `after.lines.all(l, l.cents <= after.cap)` failed as too long on 600 lines, unless `cap` came first.
- **Cause:** A field was charged for its distance each time that it was named. And the budget was the same for any record, so one pass over many small items did not fit.
- **Fix:** A part of a loop that is the same for every item is evaluated once, and a field that was found is not paid for again. Each change adds an allowance for one pass over its bytes and items.
- **Cost:** A rule that spends it all on 1 MiB of tiny items held a leader for up to 0.29 s on a busy machine (`BenchmarkCostly`), where 35 ms was the most. Small records are as before.
- **Left:** A search of a long list for each item is still cut off, as nothing tells its length when the rule is set.
- **Tests:** `rule.TestOnePassOverTheLargestRecordFits`.
