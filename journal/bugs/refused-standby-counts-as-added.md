# A refused `local add --standby` counts toward `local up --standby`

- **Found by** a model tester, before any release.
- **Showed:** Before the finalize such an add is refused. A later `recant local up --standby 3` then added too few nodes.
- **Cause:** It counted the names that had been reserved for the far region, and a name is reserved before the join.
- **Fix:** It counts the nodes that have joined.
- **Test:** `TestOnlyNodesThatJoinedCountAsFar`, in internal/tools/local.
