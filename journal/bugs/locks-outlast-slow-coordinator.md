# A slow node's locks outlasted it by nearly four seconds

- **Found by:** A model tester.
- **How it showed:** A node whose links were 250 ms late was killed amid transactions. Their keys could not be read for 3.8 s, against a bound of 2.
- **Cause:** A lock was left alone for as long as its coordinator had asked, which grows with that node's round trips, even once the node was gone.
- **Fix:** An attempt names its coordinator. If that cannot be reached, the lock gets only the usual 750 ms.
- **Cost:** One field in each lock, in format 4.
- **Tests:** `sim.TestASlowCoordinatorsLocksEndSoonAfterItDies`.
