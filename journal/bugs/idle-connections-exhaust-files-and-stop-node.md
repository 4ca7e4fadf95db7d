# Idle connections made a node exit

- **Found by** a model tester.
- **Showed:** Under a limit of 4,096 open files, 4,200 idle connections made the next checkpoint fail.
- **Cause:** The bounds on connections and open segments took no account of the limit.
- **Fix:** Both are worked out from the limit at the start, and leave a reserve.
- **Cost:** Under a limit of about 35,000 a node takes fewer connections. [The rows' tables](tables-ignore-limit-on-files.md) took another fix.
- **Test:** `TestIdleConnectionsLeaveFilesForTheStore`.
