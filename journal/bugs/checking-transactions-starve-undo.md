# While transactions checked the damaged records, a rollback reverted none

- **Found by:** A tester (a model), with no fault.
- **How it showed:** 256 callers committed transactions that each checked four of 3,000 damaged records. A rollback had reverted none after 40 s, and a bulk resolution 804 after 60 s. Both ended 0.2 s after the load.
- **Cause:** A fragment of up to 200 keys was discarded at its first locked key, and queued for that key alone. Its place lapsed after 500 ms, so it never had one at every key. A partition's transaction and a `for_update` get of many keys did the same.
- **Fix:** A rollback and a resolution commit what comes before a locked key, and wait for that one. `store.Fetching` keeps a fragment's places at all the keys that it has waited for, and allows for the time that its last try took, up to 2 s. Work that cannot be divided names all its keys, and waits once.
- **Not affected, by reading:** Replays, and the reverts and resolves of units, are transactions, which queue for all their keys. A recovery's repairs write to groups that are shut.
- **Not chosen:** Queuing for a whole chunk, which would stop transactions at 200 keys for each lock, even one whose shard is electing a leader.
- **Cost:** Smaller log entries while keys are locked, and one wait for each lock: the same rollback now takes 10 s and the resolution 11 s, on three shared cores, where under 1 s is enough with no locks. Transactions wait at the keys of a partition's transaction or a get that is itself waiting.
- **Tests:** `rollback.TestJobsEndWhileTransactionsCheckTheirRecords`, `store.TestAFragmentGetsAllItsKeysFromTransactionsThatCheckThem`.
