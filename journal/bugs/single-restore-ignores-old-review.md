# A single restore that was reviewed before the finalize erased edits that it had not shown

- **Found by:** A model tester, on real nodes, before the release.
- **How it showed:** A detail said that a restore would discard one edit. After the finalize, the restore with that `as_of` went back much further.
- **Cause:** The new trace can move a conflict's onset, or link it to others, with no new version of any key. Only jobs held their `as_of` against the moment at which the rules changed.
- **Fix:** Any single resolve with an earlier `as_of` is a `version_mismatch`. One with no `as_of` does not say when it was reviewed, and goes by the new trace.
- **Cost:** Such a conflict must be looked at again.
- **Test:** `TestASingleResolveNeedsAReviewFromAfterTheFinalize`, in internal/verify/sim.
