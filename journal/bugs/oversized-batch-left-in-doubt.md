# A batch that was too large ended as `outcome_unknown`

- **Found by:** `TestReadSetsAreBounded`, once, on a machine with four times as much work as cores.
- **How it showed:** A `Service().Write` of 17 MiB of read sets got `outcome_unknown`: an attempt was lost, and the next was `too_large`. Why the first was lost is inferred: a probe that waits 750 ms behind the upload gives the connection up.
- **Cause:** Any refusal after a lost attempt left the outcome unknown, although this one depends on the request alone.
- **Fix:** A whole batch's `too_large` is final.
- **Cost:** None.
- **Test:** `TestABatchThatIsTooLargeIsNotLeftInDoubtByALostAttempt` in `client`.
