# Absent keys that format 5 dropped made a replay settle a wrong value

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** An edit had counted 100 absent payouts, and an invoice was settled on that count while the payout's step was open.
- **Cause:** Format 5 keeps 1 KiB of such reads, so no chain led to the edit.
- **Fix:** Nothing is settled after that step while it is open.
- **Cost:** Once a person resolves the step, the edit is missed again. History has no trace of that read.
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`. `TestAReaderOfManyAbsentKeysIsFoundBeforeTheFinalize` shows what is left, and is expected to fail.
