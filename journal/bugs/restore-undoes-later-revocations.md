# A restore undid the revocations after its backup

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A provider's user who was revoked after the last backup could write to the restored cluster with the same token.
- **Cause:** The cluster's own tokens end with its key, but a provider's outlive it, and the revocation was lost like any late write.
- **Fix:** After a restore from a backup that is not final, the sign-in record voids every token that the provider issued before the first start. That moment is the agreed time, kept in `_restore/ID`. The first draft took the record's version, and a model tester showed that it locked everyone out if versions were ahead of the time. Until a node has that version, it answers those tokens with `unavailable`. A suspension after such a backup cannot be known, and is lost with the other writes. The restore names it if the old cluster answers.
- **Cost:** The provider's users sign in again after a disaster.
- **Test:** `TestARestoreDoesNotUndoALaterRevocation`, `TestARestoreOfVersionsThatAreAheadLocksNobodyOut`.
