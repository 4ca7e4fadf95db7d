# Orders on spent disks left a follower so far behind that the leader's loss stopped all reads

It was a regression of [spent-reserve-refuses-orders](spent-reserve-refuses-orders.md).

- **Found by:** A model tester, on processes with small disks.
- **How it showed:** Three nodes had each spent over half of their reserve. One missed some rollbacks of 10,000 keys while it restarted, and never caught up. Once the leader stopped, every read, audit and revocation was `unavailable` until it came back. Nothing was lost.
- **Cause:** `takes` (internal/replication/replica/refusal.go) refused any append that had only committed entries. With a backlog of over one append, 1 MiB, the new leader's first entry never reached the follower, and nothing could commit. A backlog of ordinary writes met the same refusal.
- **Fix:** An append to a full follower says where the leader's log ends. While entries there stay uncommitted, the follower takes its backlog, one append at a time, and leaves a sixteenth of its reserve.
- **Cost:** A field that Raft does not use in appends. The group waits while the backlog is taken, as the leader offers a refused append again only once a second. The backlog comes out of the follower's reserve. A backlog that [has left the leader's memory](full-follower-far-behind-makes-no-majority.md) took another fix.
- **Test:** `TestASpentFollowerTakesItsBacklogOnceItIsNeeded`, in internal/verify/sim.
