# A repair of over about 300 writes is refused

Open. Each write of a transaction [declares the versions that the others replace](large-repair-hides-other-jobs-value.md), and that passes 3 MiB at about 300 short keys. A linked set may have 1,000.

Use a replay, `keep`, `restore`, `merge`, or `set` with `alone`.

A fix is for the first change to declare them all, and the others that change. The trace does not yet follow a read within one transaction, as far as anyone has checked.

Test: `replay.TestARepairMayBeAsLargeAsALinkedSet`.
