# Nothing said that suspensions and revocations were among the lost writes

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** After a wrong vouch, the returning disk had a suspension and a revocation that the cluster lacked. The status did not name them, and their rows made the import of the salvage fail whole.
- **Cause:** Salvage took system records for any others.
- **Fix:** The file to import leaves them out, and the status names them. The plan and its result say that orders may be lost.
- **Since:** The cluster [gives revocations and suspensions again](wrong-vouch-lifts-orders.md), and names only the rest.
- **Test:** `TestAFencedDiskNamesTheOrdersThatOnlyItHas`, in internal/verify/sim, and `TestAnImportGetsNoSystemRecord`.
