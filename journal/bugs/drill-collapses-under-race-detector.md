# Under the race detector, a second drill collapses on three cores

- **Found by:** A rehearsal of CI, and then a model developer's runs of `TestRepeatedUndoOnAGivenCluster` on two and three cores of a busy machine.
- **How it shows:** In the second drill the cluster falls to under 100 changes a second, and some call passes the drill's two minutes. No answer was wrong.
- **Cause:** In a race build, Pebble takes a stack trace at each read of a table. Once rows are in tables, a write that loses a race pays for that under its group's lock, as it looks for an earlier outcome. The traces took 16 to 21% of the nodes' time. The drill goes on offering the same load, and people's edits are never refused. With `debug.Stack` emptied in a copy of the same binary, the second rollback took 3.4 s and the test passed on three cores. That was one run.
- **Fix:** None, as no released build takes those traces. CI runs this test alone on eight cores. The overload showed two real faults, which are fixed: [audits piled up](audits-pile-up-and-starve-the-node.md), and [groups went round](leaders-go-round-on-starved-nodes.md). It still failed with both fixes.
- **Test:** The same test, on two cores. [slow-nodes-serve-nothing](slow-nodes-serve-nothing.md) covers nodes that are far short of CPU.
