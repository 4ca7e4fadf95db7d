# Two sound nodes of three serve nothing after one of them was away

Open.

- **Found by:** A model tester.
- **How it showed:** One node was away for a minute. A second was killed, and the first came back. Nothing was served until the second returned. Release 0.2.0 served.
- **Cause:** A replica loses its vote after 45 s, and giving it back takes both other voters. That is what lets those two reboot unattended.
- **Fix to try:** [The design](../away.md) argues that no rule allows both. No new attempt has been made.
- **Tests:** `sim.TestANodeThatWasAwayMakesAMajorityWithEitherOther`, which is expected to fail.
