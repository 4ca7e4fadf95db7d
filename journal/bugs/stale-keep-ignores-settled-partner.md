# A keep with as_of passed though its linked record had been restored since

- **Found by:** A model tester, on real nodes, and on 0.3.0 too.
- **How it showed:** A colleague restored one half of a transfer with `alone`. A `keep` or `set` of the other half, with the `as_of` of an earlier review, then closed the last conflict at 170 of 200.
- **Cause:** Only the keys that were still linked were compared with `as_of`.
- **Fix:** The transactions' other keys are examined as of `as_of`. One that was linked then, and has changed since, is a `version_mismatch`.
- **Cost:** One more call for each 32 such keys.
- **Test:** `TestAResolveIsRefusedIfItsPartnerWasSettledSinceTheReview`, in internal/verify/sim.
