# `local up` did not say that a cluster needed a recovery

- **Found by:** A model tester, on real processes.
- **How it showed:** It waited for two minutes, said only that a node knew no leader, and stopped the nodes that `cluster recover` needs.
- **Cause:** It knew only ready and not ready, and `/readyz` did not say that waiting could not help.
- **Fix:** `/readyz` says what an operator must do, if the node is frozen, has a group that waits for a recovery, or is fenced and keeps its data. Once every node listens and one has said that for 2 s, `local up` fails with it and leaves the nodes running. So it does if a node stays fenced for 30 s, as when the others have been emptied.
- **Rejected:** Asking for the status, as the folder's token may be void.
- **Cost:** None on a start that succeeds.
- **Test:** `stuck.txtar`, in internal/tools/cli. It does not cover a frozen node, or the 30 s.
