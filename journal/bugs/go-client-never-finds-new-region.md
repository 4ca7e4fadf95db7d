# An idle Go client never found the new region once the lost nodes were removed

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** After a takeover and the removal of the old nodes, every call of a client that had been idle was `unavailable`.
- **Cause:** `Routes` gave its epoch only if there was a standby, and the client takes a former standby's routes only from a later epoch.
- **Fix:** `Routes` always gives it. The client also ignores the routes of an earlier epoch from a region that still names a standby, as removed nodes that return would give.
- **Cost:** None.
- **Tests:** `sim.TestAnIdleGoClientFindsTheNewRegionOnceTheOldIsRemoved`.
