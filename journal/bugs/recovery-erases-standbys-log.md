# A recovery that loses nothing makes the standby's copy volatile

- **Found by** a tester (a model).
- **Showed:** After such a recovery and a restart of the standby, a takeover lacked changes that the status and `has_it` had confirmed, or was refused.
- **Cause:** Every new epoch erased the tape, which was the only durable copy of all since the stores' last checkpoint.
- **Fix:** Only a takeover or a switch erases it, after a checkpoint. Any other plan that lists a standby keeps every committed entry, so its lines go on.
- **Cost:** One checkpoint at a switch, on the nodes that become the standby.
- **Test:** `TestWhatTheStandbyHadOutlastsANewEpochAndAReboot`, in internal/verify/sim.
