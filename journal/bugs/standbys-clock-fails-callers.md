# A standby's clocks that were ahead failed the serving region's callers

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** With the standby 500 ms ahead, about a quarter of the runs of `recant put` failed, as their causal token was in the future.
- **Cause:** A node of the standby answered `Routes` with a token of its own region's time, which the client kept.
- **Fix:** Its clock [keeps only the serving region's stamps](switch-moves-time-by-one-wrong-clock.md), and its tokens come from that.
- **Cost:** None.
- **Tests:** `hlc.TestAClockThatStandsByGivesNoTokenOfItsOwnTime`.
