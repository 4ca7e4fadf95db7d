# What the old region took after a takeover was named nowhere

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** The old region acknowledged a write after the takeover, and was then lost. A feed that had delivered it was not told to drop it, and a save that declared it was in no list. The same held for a cluster that outlived its restore.
- **Cause:** A gap ends at its plan's time, and only a fenced disk that returns could widen it.
- **Fix:** A feed's cursor that is moved back names the span that it had passed. An epoch's first trace looks up, in batches, every declared version past its gap, and lists the changes whose version history lacks. That needs format 6. See [the design](../what-a-takeover-loses.md).
- **Cost:** For good, a cluster that has had a gap looks up each declared read in the background. That was within the noise of a busy machine. A scan's moment past the gap [is still missed](scan-past-gap-is-not-listed.md).
- **Tests:** `sim.TestWhatTheOldRegionTakesAfterATakeoverIsNamedOnce`, `backup.TestWhatAClusterTakesAfterItsRestoreIsNamedToo`.
