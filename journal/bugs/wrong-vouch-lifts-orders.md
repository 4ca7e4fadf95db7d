# A wrong vouch lifts the revocations and suspensions that only an absent disk has

- **Found by:** A model, while building recovery.
- **How it shows:** Two of three nodes go back to old disks and are vouched for. A token that was revoked since is served, and a suspended actor writes. Both go on after the third node has returned with those orders and been fenced.
- **Cause:** Nothing on the old disks shows a loss, so the recovery voids no tokens. The fenced disk later gives a gap, but nothing is taken from it.
- **Why it is open:** To void all tokens then would lock everybody out, as no command is running that could print a new one. To merge the two policies has [locked the last operator out](dropped-revocation-ends-last-operator.md). Applying only the suspensions has not been tried.
- **Meanwhile:** The status names the records of those orders. Give them again.
- **Test:** `TestTheOrdersThatOnlyAFencedDiskHasHoldOnceItIsBack`, in internal/verify/sim, which is expected to fail.
