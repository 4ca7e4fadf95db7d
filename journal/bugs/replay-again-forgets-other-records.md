# After the cure for `other_records`, a replay settled on the old value

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** A person resolved the work and corrected its records. The next replay reran an invoice on their wrong past versions.
- **Cause:** Doubts came only from open steps.
- **Fix:** The first survey takes in resolved conflicts, and runs the steps that a person has settled.
- **Cost:** Each replay loads the rollback's resolved conflicts once.
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
