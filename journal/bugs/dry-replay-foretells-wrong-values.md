# A dry replay foretold wrong values

- **Found by:** a tester (a model).
- **Showed:** Past 5,000 conflicts it gave a bill of 100, and the real one wrote 70.
- **Cause:** One batch depended on what another would write.
- **Fix:** Every replay surveys all its batches before it settles any. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Past 5,000 conflicts, history is loaded twice.
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
