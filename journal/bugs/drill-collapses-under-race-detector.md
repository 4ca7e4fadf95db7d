# Lost races fed on each other, and a drill collapsed on few cores

- **Found by:** Rehearsals of CI, in `TestRepeatedUndoOnAGivenCluster` under the race detector.
- **How it showed:** In the second drill the cluster fell to about 60 changes a second, and some save passed the drill's two minutes. No answer was wrong.
- **Cause:** A write that loses a race looks for an earlier outcome, under its group's write lock. A shortcut was to spare that a read of Pebble if the row lay above the table's last key. It had long been dead, since the list of shelves sorts last.
  So once rows were in tables, a lost write cost more than a saved one, and far more in a race build, where Pebble takes a stack trace at each table. Slow commits lost more races, and the drill sends each loser again. Up to 182 saves were seen waiting for the locks of one node.
- **Fix:** Each group has a filter of 2 KiB with that table's keys. The Go client's conditional writes leave no rows, so it rules out nearly all. Before, the test failed on three cores and on four, in one run each. After, it passed four runs of four on three cores, and one on four.
- **Cost:** A hash for each such row, and up to 1,024 rows read as a group opens. Where callers' own keys leave thousands of rows, the filter fills, and gains nothing until a restart finds fewer.
- **Wrong guesses:** That it took an undo, or new leaders. Both runs collapsed before their first rollback. At first we also blamed the stack traces alone, and fixed only two things that the overload showed: [audits piled up](audits-pile-up-and-starve-the-node.md), and [groups went round](leaders-go-round-on-starved-nodes.md).
- **What is left:** On three cores, handovers for speed and the look-ups of marks that follow them once stretched a rollback to about 100 s, of the 124 that the drill allows.
  **`TestAWideSpreadOnAgedRecords`, with 24 groups, still collapses in another way.** It failed on two cores both before and after the fix, passed on three, and failed one run of two on five that other work shared.
  On two, audits took about half of the nodes' time outside the detector, nearly all in those stack traces, and leaders lost their majorities. They kept that share because [their seeks took no turn](searches-begin-outside-the-budget.md), which is fixed.
  At a tenth of its rate of changes, that drill now finishes on two cores. **At its own rate it still fails there**, in one run on cores that other work shared, and it was not run again on more.
  Before that fix, neither a Pebble without the stack traces nor shorter turns ended the collapse. The staff's 2,000 reads a second, which never queue, may be more than two raced cores can serve. That was not shown.
- **That rest is a limit of the race build.** At `fd955fbf`, one run each, on a machine with three times as much work as cores:

  | Build | Cores | Changes a second, of 4,000 offered | The test |
  | --- | --- | --- | --- |
  | Plain | 2 | | Passed in 13 s |
  | Raced | 4 | 258 to 353 | Passed in 112 s |
  | Raced | 2 | 19 to 2,042, and mostly under 600 | Failed after 179 s, on a page of an audit |

  In 8 s of the last, the detector's own functions took 43% of the CPU, and the kernel 25%, over half of that for page faults. No function of ours was among the 14 costliest.
  So the drill offers about ten times what such nodes carry, and keeps on until its bad day is over. CI gives it eight cores for two tests at a time. Which queue held that page was not traced.
- **Test:** `store.TestMissingRetryRowsAreMostlyKnownWithoutTheDB`, and the drill's test on three cores.
