# A node does not notice that its store's writes hang

Open. Also `disk-hangs-mid-copy-move-never-ends` and `hung-store-volume-never-replaced`.

- **Found by:** A model tester, with `fsfreeze`.
- **How it shows:** If `data/store` is a volume of its own and hangs, the node fills its buffers and stops working, but is not declared dead, so its groups stay at two replicas. If a new node's disk hangs during its first copy, it stays `up` and `joining`, and a drain does not end.
- **Cause:** `DiskHangs` (internal/replication/replica/hung.go) times only the log's appends and `Store.Add`, and the store's probe only reads. Nothing times the writeback or an import, so the node's pulses go on.
- **Fix:** None was tried, for lack of time. The tester suggests timing the store's writes, or having the probe write and sync a small file. The probe does not run on the simulation's disks, so a fix there must change that for the test to see it.
- **Test:** `TestANodeWhoseStoreCannotWriteIsReplaced`, in internal/verify/sim, shows the first case, and is expected to fail.
