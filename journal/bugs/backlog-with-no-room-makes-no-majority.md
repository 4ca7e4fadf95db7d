# A follower with no room for its backlog makes no majority

It is what remains of [full-follower-far-behind-makes-no-majority](full-follower-far-behind-makes-no-majority.md).

- **Found by:** A model developer, by reading that fix, and then in the simulation.
- **How it shows:** A follower misses a few MB of entries, and has 1 MiB free above the last sixteenth of its reserve. The leader then stops. Two of three replicas are up, but reads are `unavailable` until the leader is back or the follower has room. Nothing is lost.
- **Cause:** A new leader serves only once it has committed an entry, and a follower can acknowledge that one only after all before it.
- **Fix:** None yet. Writes must wait in any case, as no second disk can hold them. For reads, the new leader would have to know which of its last entries are committed, and only a majority's logs can settle that. To go into the last of the reserve [killed the node](backlog-fills-spent-follower.md).
- **Test:** `TestAFollowerWithNoRoomForItsBacklogMakesAMajorityForReads`, in internal/verify/sim, which is expected to fail.
