# Snapshots and scans showed a bad value with no mark

- **Found by:** a model tester.
- **How it showed:** a get had `open_conflicts`, and `/v1/read` and a scan gave the same value without it.
- **Cause:** marks are in the leader's memory, and a snapshot is read from any replica.
- **Fix:** the leaders already give a snapshot its cut, and now say with it whether they hold any mark. Only then are they asked about the keys that were read. A scan's cursor remembers the answer. A conflict's `current` value is marked too.
- **Options:** reading snapshots from leaders would move all that load to them, conflicts or not. Looking keys up in a follower's conflict index costs a row for each key and rollback, even once all is resolved, until the leader changes.
- **Cost:** with no open conflict, no further call or row. With one, another round trip to the leaders for each page of a scan. A snapshot [needs none](marks-cost-snapshots-a-round-trip.md). It needs format 3.
- **Test:** `checkOtherMarks`, in every random history with resolves in internal/verify/spec; `reverts.txtar` in internal/tools/cli.
