# busy-key-stops-rollback

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** One targeted key with millions of later edits, or 200 with tens of thousands each (`busy-keys-stall-rollback-forever`), kept its group's part of a rollback running for ever.
- **Cause:** The walk down those keys' lines lived in one call, which ends after a minute, and began again from nothing.
- **Fix:** The work belongs to the leader's term, and the driver's calls wait for it. The walks behind a rollback's warnings do the same. A preview looks back only so far for a target, and a page of a conflict's changes ends in time.
- **Cost:** A new leader still begins a chunk's walks again, and the group's later keys wait for them.
- **Test:** `TestARollbackEndsThoughOneKeyTakesLongerThanACall`, `TestLongWorkOutlastsItsCallsAndNotItsCaller`.
