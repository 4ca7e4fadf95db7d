# A moving group never takes a dead replica's vote

Open.

- **Found by:** A model tester.
- **How it showed:** A zone with one voter and the newcomer was lost during a move. When another node rebooted 70 s later, that group waited for a vouch.
- **Cause:** `reconcile` sets a voter aside only in a group that is at rest.
- **Fix to try:** Do so during a move too, and keep the learners.
- **Tests:** `sim.TestARebootBesideALongDeadNodeNeedsNoOperatorDuringAMove`, which is expected to fail.
