# Old rollbacks starved a new undo, and took memory with no bound

- **Found by:** a model tester on release 0.1.0, and shown again on the newer trace by the model that fixed it.
- **How it showed:** on three real nodes with 3 million changes, the statuses of 200 old plans were read at once. A new undo took 74 s where it had taken 1, and each node grew from about 1.2 GB to 7. In the simulation, one more old rollback began to catch up every 5 s, however many were at it.
- **Cause:** each trace had an equal share of the time for tracing, and its own windows of 64 MiB or more, its own unsaved spans, and its own copy of a shared window. Old searches could fill the memory for searches. A step that was given up kept its memory for two minutes. A catching up gave its turn back after 5 s and went on.
- **Fix:** all rollbacks that are not planning or running have one share of the time between them, and their own bounds on memory. Windows shrink as a node runs out of room, and spans are saved early. A driver that gives up a step tells the groups. A node has one short catching up at a time, and two long ones.
- **Cost:** a field in the trace's requests. Many traces at once each go in smaller windows. In the same run the new undo took 12 s, with the three nodes on five cores, and each node peaked at 2.6 GB.
- **Test:** `TestOnlyAFewOldRollbacksCatchUpAtOnce` in internal/verify/sim, `TestOldTracesTogetherGetNoMoreTimeThanANewOne` in internal/rollback/tracer, and those of `room_test.go` in internal/rollback/trace.
