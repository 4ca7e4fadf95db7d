# A replay gave up on one unchanged record

- **Found by:** a tester (a model).
- **Showed:** 5,000 reruns read a tariff of 6 KB, and all were `too_large`.
- **Cause:** Its value was sent and counted for each moment.
- **Fix:** A version is held once, with the moments that it covers. An answer gives what fits, and the rest is asked again. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** None known.
- **Test:** `replay.TestAVersionThatManyStepsNewlyReadCountsOnce`.
