# A transaction that was decided just after a recovery could be torn outside every gap

- **Found by:** A model tester, by reading.
- **How it showed:** Only in a unit test. It takes a recovery within 15 s of the lock.
- **Cause:** An attempt outlives a recovery, which may have lost its locks in other groups. Its commit time is then above the gap.
- **Fix:** A group decides no attempt that began before its last recovery. The coordinator makes another.
- **Cost:** One more row read from memory for each decision.
- **Test:** `txn.TestAnAttemptFromBeforeARecoveryIsNotDecided`.
