# A pattern refused a short, good text

- **Found by:** A tester (a model).
- **How it shows:** 150 addresses, 5 KB in all, failed as too long under a pattern with `{1,255}`.
- **Cause:** A match was charged its worst case in advance: every instruction for every byte.
- **Fix:** The rule runs the pattern's program itself, and pays for the instructions that it reaches.
- **Cost:** Package regexp's shortcuts are not used.
- **Tests:** `rule.TestOnePassOverTheLargestRecordFits`, and `rule.TestPatternsMatchAsPackageRegexpHasThem` for the results.
