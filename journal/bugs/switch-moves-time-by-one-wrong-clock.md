# One wrong clock in the standby dated every change after a switch an hour ahead

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** The standby's first node had its clock an hour ahead. Two more outvoted it, and a switch then dated writes 3,590 s ahead.
- **Cause:** A hybrid clock never falls, and peers pass it on. So the standby's kept the wrong time after the agreed time was mended, and a plan starts above every node's clock.
- **Fix:** A node of the standby stamps nothing, so its clock now keeps only what it has observed in the serving region's logs and replies. A switch is also refused if any node's clock would move the time by over 2 s, as one of release 0.5.0 can. To set the clocks back as the plan is followed would have raced with peers' heartbeats.
- **Cost:** One atomic load for each stamp.
- **Tests:** `sim.TestAStandbysMendedClocksLeaveNoTrace`.
