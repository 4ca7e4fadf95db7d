# A region that is lost amid a switch is never fenced, and exports nothing

- **Found by** a model tester, before any release.
- **Showed:** The first region was killed once one of its nodes had taken a switch's plan, and before the standby had. The takeover then lost 9 acknowledged changes, inside its gap. The old nodes came back, served nothing, and wrote no salvage. The status named a separate recovery, and the runbook's step for that is a backup, which a standby does not give. Killed just before it took the plan, the region was fenced and exported them.
- **Cause:** The switch and the takeover each begin an epoch from the same one, and neither descends from the other.
- **Fix:** Open. The standby's nodes could take a switch's plan first. Or a node whose epoch has made it the standby could yield to a takeover by the nodes that were to serve in it.
- **Until then:** Keep copies of the old nodes' folders before you replace their disks.
- **Test:** `TestARegionThatIsLostAmidASwitchIsFenced`, in internal/verify/sim, which is expected to fail.
