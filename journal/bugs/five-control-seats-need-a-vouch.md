# From seven nodes on, reboots beside a long-dead node stop the control group

Open.

- **Found by:** A model tester.
- **How it showed:** One control seat had been down for a minute when the other six nodes rebooted. Shards served, but revocations and replacements waited for a vouch.
- **Cause:** Such a cluster's control group has five seats, and only a group of three takes an absent replica's vote.
- **Fix to try:** Replace a silent control seat early, and let revocations go on without the control group.
- **Tests:** `sim.TestRebootsBesideALongDeadControlSeatNeedNoOperator`, which is expected to fail.
