# A chain of scans cost the whole damage for each hop

- **Found by:** A tester (a model).
- **How it shows:** 3,000 hops behind 300,000 bad lines needed about 400 s.
- **Cause:** Up to 4,096 scans are judged by the groups, each time by all their tainted keys. A chain needs that once for each hop.
- **Fix:** Once the judgings have cost more than the rest of it, the search begins again, and the driver joins the scans, however few they are. Joining always would send every tainted version to the driver for the sake of one scan.
- **A wrong guess:** It first began again after any 16 judgings. With little damage and slow links that only repeated the hops, and `sim.TestAFaultCostsASearchOnlyWhatItLost` failed.
- **Cost:** Such a search is done twice.
- **Tests:** `trace.TestAChainOfFewScansIsJoinedBesideMuchDamage`.
