# `if_clean` told a writer what a marked record had held

- **Found by:** A tester (a model).
- **How it shows:** Twenty refused saves, each declaring a lookup, gave a plain writer a salary from before the damage.
- **Cause:** A lookup was judged by the record's past places, for any caller.
- **Fix:** For a caller who is neither auditor nor resolver, a marked record whose field has changed counts for every lookup of that field. One with no index counts for the whole prefix. [The options](../if-clean-and-the-past.md).
- **Cost:** Such a caller's lookups by a damaged field are refused until the marks are gone. Before the finalize, so are all its lookups under a prefix with a mark.
- **Left:** It can learn that a field changed or did not. A save that lands may later be marked by the true verdict, but that stays in history.
- **Tests:** "marks of plans/past values" in `spec.TestSpec`.
