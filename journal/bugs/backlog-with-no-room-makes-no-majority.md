# A follower with no room for its backlog makes no majority

Open if the leader dies just as it commits something. It is what remains of [full-follower-far-behind-makes-no-majority](full-follower-far-behind-makes-no-majority.md).

- **Found by:** A model developer, by reading that fix, and then in the simulation.
- **How it showed:** A follower misses a few MB of entries, and has 1 MiB free above the last sixteenth of its reserve. The leader then stops. Two of three replicas are up, but reads were `unavailable` until the leader was back or the follower had room. Nothing is lost.
- **Cause:** A new leader served only once it had committed an entry, and a follower can acknowledge that one only after all before it. To go into the last of the reserve [killed the node](backlog-fills-spent-follower.md).
- **Fix:** If a new leader has applied all the earlier entries, and no majority has room, it confirms reads by probes without that commit. It proposes nothing meanwhile. So writes wait, as no second disk can hold them, and so does any read that needs a barrier in that group.
- **Cost:** None.
- **What is open:** The new leader may hold an entry without knowing whether it is committed. Only a majority's logs can settle that, so all reads still wait. That is likely if the other two disks had room and were taking writes.
- **Fix to try:** Have the full follower durably take the leader's last entry as its floor, which needs no room. No log without that entry could then lead, so the leader could apply it. This was not built: the entry would be on one disk, which the rules for old disks do not allow for.
- **Tests:** `sim.TestAFollowerWithNoRoomForItsBacklogMakesAMajorityForReads`, and `sim.TestAFollowerWithNoRoomMakesAMajorityForReadsBesideAnUnsettledEntry`, which is expected to fail.
