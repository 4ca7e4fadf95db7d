# A list of linked conflicts with values took quadratic time

- **Found by:** A tester (a model).
- **How it shows:** 900 rows took 181 s of CPU.
- **Cause:** Each row searched its whole set, to say whether it can be merged.
- **Fix:** The node [keeps the verdict](preview-of-linked-conflicts-crawls.md), by key as well as by transaction.
- **Cost:** As there.
- **Tests:** `linked.TestANodeSearchesASetOnceForAReview`.
