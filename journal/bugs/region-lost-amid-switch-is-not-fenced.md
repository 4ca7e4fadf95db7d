# A region that is lost amid a switch is never fenced, and exports nothing

- **Found by** a model tester, before any release.
- **Showed:** The first region was killed once one of its nodes had taken a switch's plan, and before the standby had. The takeover then lost 9 acknowledged changes, inside its gap. The old nodes came back, served nothing, and wrote no salvage. The status named a separate recovery, and the runbook's step for that is a backup, which a standby does not give. Killed just before it took the plan, the region was fenced and exported them.
- **Cause:** The switch and the takeover each begin an epoch from the same one, and neither descends from the other.
- **Fix:** A switch's first node, which takes the plan before any other, is now one of the standby. If it has the plan, the switch ends with no loss and needs no takeover. If not, no old node has it, and a takeover fences them all. To have an old node yield to a takeover by the nodes that were to serve would have made epochs other than a tree.
- **The price:** If the standby is lost while both regions are frozen, a recovery of the first region names a gap, as it cannot tell whether the standby went on.
- **Tests:** `TestASwitchEndsIfItsRegionIsLostOnceThePlanIsTaken`, which failed before, and `TestARegionThatIsLostAmidASwitchIsFenced`, for the earlier moments. Both are in internal/verify/sim.
