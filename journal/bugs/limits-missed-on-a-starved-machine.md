# Three limits of time were missed on a machine that was short of cores

- **Found by:** The independent check of the promises, with 24 clusters and 32 simulations at once on 32 cores. Each was seen once. The same mixes had passed without the simulations, beside other load.

| Mix | What happened | Cause |
| --- | --- | --- |
| Reboots beside a node that is away | That node came back with an empty disk, and a second later both others rebooted. Two of four groups then had no leader for the remaining 100 s, so the run's record was not checked | [Found and fixed](away-nodes-empty-disk-blocks-reboots.md) |
| Sleeping rollbacks, with growth | Two late writes lacked their marks after 14 and 15 s, just after two splits and a new node. Both had them at the end | Rounds of splits left following no time. [They now rest](../split-pace.md#late-marks) |
| Syncs of 725 ms on every node, made with `strace` | One node stopped answering, and a group of the other two elected no leader for 30 s | [Found and fixed](votes-wait-for-other-groups.md) |
