# The daily scrub fell behind

- **Found by:** A model that [measured the peak](../yielding.md#the-scrub).
- **How it showed:** While jobs ran flat out, the scrub got 0.5% of the cores. On eight, that is an hour of CPU time a day, however much the node holds.
- **Cause:** It had that reserve and no deadline. Its next pass also began a day after the last had ended, so even an idle node drifted.
- **Fix:** Passes begin a day apart. One that has not ended after two hours gets a reserve of 15%.
- **Cost:** Jobs that run flat out give up that much until the pass ends. A node whose pass takes more than that, or 26 hours of CPU time on eight cores, scrubs without a pause. No pass has been timed at that size.
- **Since then** the scrub always has that reserve, and [keeps a pace](../paced-scrub.md).
- **Tests:** `budget.TestTheScrubGetsMoreTimeThanOtherUpkeepBesideJobsThatRunFlatOut`, `replica.TestEachGroupIsScrubbedOnceADayAcrossRestarts`.
