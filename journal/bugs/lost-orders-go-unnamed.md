# Nothing said that suspensions and revocations were among the lost writes

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** After a wrong vouch, the returning disk had a suspension and a revocation that the cluster lacked. The status did not name them, and their rows made the import of the salvage fail whole.
- **Cause:** Salvage took system records for any others.
- **Fix:** The file to import leaves them out, and the status names them. The plan and its result say that orders may be lost.
- **Left:** They are not in force until an operator gives them again. [gaps](../gaps.md#tokens) says why.
- **Test:** `TestAFencedDiskNamesTheOrdersThatOnlyItHas`, in internal/verify/sim, and `TestAnImportGetsNoSystemRecord`.
