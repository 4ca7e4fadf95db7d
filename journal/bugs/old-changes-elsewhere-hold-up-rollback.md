# An actor's old changes to other keys make a recent rollback wait for the archive

Open. It is what remains of [recent-rollback-waits-for-archive](recent-rollback-waits-for-archive.md).

- **Found by:** A model developer, by reading, and then reproduced in the simulation.
- **How it shows:** With the archive down, a rollback with `all_time`, an actor, and keys or a prefix stays running, though its only match is recent. The actor has archived changes to other keys, and the selected keys have archived changes by others. It ends rightly once the archive is back. [The manual](../../docs/archive.md#what-never-waits-for-it) says that only a match in the archive needs it. A recent `from` in place of `all_time` avoids the wait.
- **Cause:** `Matcher.Candidates` (internal/audit/filter.go) leaves the archive alone only if the index has no block of the actor's there. The index does not name keys, and the keys' own histories lead into the archive.
- **Fix:** None was built. The replicas would have to keep which actors changed each key, which changes the format. These were weighed, by reading only:
  - To skip the archive would miss a target whenever the actor did change a selected key long ago. A replica's indexes cannot tell that history from this one, as they name no keys.
  - A replica knows each key's newest archived version, and could skip the key if all the actor's archived blocks are later. That fails in the usual case, and the test's, where the actor's changes are the older.
  - An index of actors by key would have to be built from the whole archive, and would grow on each replica with the history that the archive is there to remove.
  - A filter of actors and keys for each bundle is that index again. A selector asks it once for each key and bundle, and one false hit brings the wait back, so it needs some 20 bits a pair. That is up to 2.5 bytes for each archived change, where 0.4 stay now, and as much again for runs.
- **Test:** `TestAnActorsOldChangesToOtherKeysHoldUpNoRecentRollback`, in internal/verify/sim, which is expected to fail.
