# Through a fenced region, the status said that the serving nodes were down

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** After a takeover, `cluster status` through the old addresses advised starting the nodes that served, and `standby switch n1` said that the fenced n1 served already.
- **Cause:** A fenced node answered from its last layout, to which the nodes of a later epoch look down. The call succeeded, so the client asked no other node.
- **Fix:** A fenced node that meets one of the other region that has gone on answers `unavailable`, with that node's address. The Go client and the command line then ask there. With none in reach it answers as before. So does one that a recovery in its own region has fenced, as its operator must be able to ask it.
- **Cost:** An HTTP caller, such as the console, must go to that address itself.
- **Tests:** `sim.TestAFencedRegionSalvagesSoonAndSendsItsCallersOn`.
