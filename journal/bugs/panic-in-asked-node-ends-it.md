# A panic while a node put a read's reply together would still end it

- **Found by:** A model tester, from reading the fix of [two-open-lookups-crash-loop](two-open-lookups-crash-loop.md).
- **How it showed:** No such panic is known. The changelog promised more than the code did.
- **Cause:** Only the groups' work was contained, and not that of the node which was asked.
- **Fix:** Every call that changes nothing is. A panic in storage, in replication, or in a goroutine that the call starts still ends the node.
- **Cost:** One deferred call a read.
- **Test:** `TestAPanicInACallThatOnlyReadsFailsThatCall`, in internal/api/service.
