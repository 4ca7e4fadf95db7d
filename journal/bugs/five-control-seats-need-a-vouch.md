# From seven nodes on, reboots beside a long-dead node stop the control group

- **Found by:** A model tester.
- **How it showed:** One control seat had been down for a minute when the other six nodes rebooted. Shards served, but revocations and replacements waited for a vouch.
- **Cause:** Such a cluster's control group has five seats, and only a group of three takes an absent replica's vote.
- **Fix:** From format 4 a control group of five takes one vote too. A write still reaches three disks. Of the four voters that are left, two sound ones end a doubt, as they meet every majority that had the asker.
- **Cost:** If two more seats fail before that one returns, the control group waits although three of five are up. With two seats dead, reboots in turn need nobody, but reboots together still need a vouch until the seats are replaced.
- **Not chosen:** The same for shards with five replicas. That cost would there stop reads and writes.
- **Tests:** `sim.TestRebootsBesideALongDeadControlSeatNeedNoOperator`, and the restart model.
