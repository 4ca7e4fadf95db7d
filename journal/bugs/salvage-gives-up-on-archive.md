# A short outage of the archive stopped a salvage until a restart

- **Found by:** A model tester, on real processes.
- **How it showed:** A fenced node started while the archive was away for 10 s. It never wrote its salvage, nor passed on its gaps and revocations.
- **Cause:** Only a failure of the helping node was tried again.
- **Fix:** So is any that is `unavailable`.
- **Cost:** The search for where the histories part can still reach into the archive when the lost writes are all local, and then waits for it.
- **Test:** `TestASalvageGoesOnOnceTheArchiveIsBack`, in internal/verify/sim.
