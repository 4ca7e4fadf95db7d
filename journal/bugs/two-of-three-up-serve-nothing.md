# Two sound nodes of three serve nothing after one of them was away

Open.

- **Found by:** A model tester.
- **How it showed:** One node was away for a minute. A second was killed, and the first came back. Nothing was served until the second returned. Release 0.2.0 served.
- **Cause:** A replica loses its vote after 45 s, and giving it back takes both other voters. That is what lets those two reboot unattended.
- **Why it stays:** [No safe rule allows both](../away.md#a-second-look). The status and `RecantVouchNeeded` now ask for a recovery, which goes on from the two with no gap.
- **Tests:** `sim.TestANodeThatWasAwayMakesAMajorityWithEitherOther`, which is expected to fail. `sim.TestANodeThatReturnsAfterASecondHasFailedWaitsForThatOne` takes each way out that the status names.
