# A standby can still lose its old cut amid copies

Open.

- **Found by:** The model of [the standby's decisions](../standby-decisions.md).
- **How it showed:** With `--replicas 1`, the first copy always ends the old cut. With three, 2 of 1,200 random runs in which nodes went unheard lost it. A takeover is then refused until the copies are done.
- **Cause:** An only mirror is replaced in place. And while the one mirror that keeps a group's old cut is unheard, the hub sees no cut to protect, and may let another group's last keeper go.
- **Why it stays:** The first needs a store that can hold a copy beside its group. For the second, the standby would have to stand still for a node that may never return, or store the cut that it is keeping.
- **Tests:** `standby.TestTheOldCutOutlastsCopiesWithOneMirrorOrASilentNode`, which is expected to fail.
