# Younger transactions kept overtaking a large one

- **Found by:** A model tester.
- **How it showed:** A transaction of 80 busy keys got no answer in 40 s beside an unrelated job. One of 40 keys got none with messages of 0.3 s.
- **Cause:** Its places in the keys' queues lasted a fixed 500 ms. They lapsed while it waited for room among bulk transactions, or while its messages travelled.
- **Fix:** Places last longer by the cluster's round trips. A transaction that has waited for room queues for its keys again, and keeps the room meanwhile.
- **Cost:** In a slow cluster, a dead coordinator's places hold up younger transactions for those round trips too.
- **Tests:** `sim.TestTheOldestTransactionGoesFirstInASlowCluster` and `sim.TestTheOldestTransactionGoesFirstBesideAJob`.
