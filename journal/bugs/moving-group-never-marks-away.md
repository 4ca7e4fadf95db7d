# A moving group never takes a dead replica's vote

- **Found by:** A model tester.
- **How it showed:** A zone with one voter and the newcomer was lost during a move. When another node rebooted 70 s later, that group waited for a vouch.
- **Cause:** `reconcile` sets a voter aside only in a group that is at rest.
- **Fix:** From format 4 it does so during a move too, and keeps the learners. A move can end while one of its seats is away.
- **Cost:** A moving group now pays [the price of that rule](two-of-three-up-serve-nothing.md) too.
- **Tests:** `sim.TestARebootBesideALongDeadNodeNeedsNoOperatorDuringAMove`, and the restart model.
