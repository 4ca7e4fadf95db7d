# A preview of linked conflicts crawled

- **Found by:** A tester (a model).
- **How it shows:** 991 conflicts in one set took 46 to 72 s on 32 groups.
- **Cause:** Every call to every group searched the set again, and a call ends after half a second.
- **Fix:** A node keeps each set's verdict for the review's moment, and searches large sets one at a time, so its groups share one search.
- **Cost:** Up to 16 MiB for a minute. A node's reviews of large sets take turns.
- **Tests:** `linked.TestANodeSearchesASetOnceForAReview`.
