# restore-brings-back-tainted-repair

- **Found by:** A model tester, on the fix of [resolving-write-hides-bad-value](resolving-write-hides-bad-value.md).
- **Showed as:** A bill was restored, by the rules of 0.3.0, to a value that came from a tainted repair. It stayed resolved after the finalize.
- **Cause:** Those rules put the onset too late, and a resolve that read only its own key always settled.
- **Fix:** A resolve from before the rollback's new rules is tainted if it drew on a tainted version above the cut. What a merge draws on lies below the cut. A `restore` job with an older `as_of` is refused, or cancelled if it is running.
- **Cost:** Such a job needs a new review. A `keep` from before the finalize still settles its key, though its reviewer was shown fewer flagged changes.
- **Test:** `TestRepairsThatHidBadValuesComeToLight`.
