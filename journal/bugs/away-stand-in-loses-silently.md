# Beside a node that was away, an empty disk cleared an old one

- **Found by:** A model tester, on real processes, before the rule for a node that is away was released.
- **How it showed:** n3 was away, n1 died, and n2 rebooted on an older disk. A stand-in for n1 and n2 then served by themselves. 145 acknowledged writes were gone with no gap, and a revoked token worked.
- **Cause:** The group had two voters, so one lost disk was no majority of them. But with the absent node, two of the three disks were known to lack writes.
- **Fix:** While a node is away, a poll that has met a lost disk ends only on an answer from a replica that is not in doubt.
- **What is left:** With no node away, the same faults lost writes until [a later fix](old-and-empty-disk-lose-writes.md).
- **Cost:** If that rebooted disk was current, an operator must still recover.
- **Test:** `TestBesideANodeThatIsAwayAnEmptyDiskClearsNoRebootedOne`, in internal/verify/sim.
