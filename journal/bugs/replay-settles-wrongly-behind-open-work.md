# One shared counter made a replay settle a wrong value

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** Two claims shared a counter. The first stayed open, the second was never run, and a statement was settled without its credit.
- **Cause:** Work that could not be run was taken to write only what it had.
- **Fix:** Nothing is settled after an open step that upsets a key. Its outputs are kept, so that later steps can be run to name theirs.
- **Cost:** One such step leaves the rest of the day open until it is resolved.
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
