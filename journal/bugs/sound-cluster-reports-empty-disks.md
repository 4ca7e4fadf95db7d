# Sound clusters logged that every replica's disk was empty

- **Found by:** Two model testers.
- **How it showed:** Each newcomer logged it as an error with one replica, and so did heirs around a split.
- **Cause:** A new replica polled only the wanted nodes, which were all new.
- **Fix:** It is logged after 2 s, and not while the group is leaving some node or a split is under way.
- **Cost:** None.
- **Test:** `TestOnlyALostHistoryIsReportedAsOne`.
