# Two sides of a cut could each recover with no gap

- **Found by:** The model of recovery, which then excused the case of a newcomer. The other two forms were found by reading.
- **How it showed:** Two operators who could not reach each other's nodes each brought their side back, and neither had to accept a loss. Both sides served, and one side's acknowledged writes were later given up.
- **Cause:** There were three.
  1. With one of three replicas away, either voter has every write. So each was proof enough for a plan of its own.
  2. A plan that seated a newcomer could serve with only one of the old voters. Another voter, which had been frozen for that plan and never sent it, was still a witness for a second plan.
  3. With one replica away, an empty stand-in left doubt on the other voter's word alone. A stand-in on each side then served with no plan at all.
- **Fix:** A replica that is away counts as a voter, both in a plan and in an empty voter's poll. Each freeze notes its run's first disk, and a plan has a gap unless it lists the first disk of every run for which one of its nodes is frozen. [The options and the price](../recovery.md#one-plan-with-no-gap).
- **Tests:** In internal/verify/sim, `TestOfTwoVotersThatAreCutApartOnlyOneGetsAPlanWithNoGap` and `TestBesideANodeThatIsAwayAStandInWaitsForAnOperator`. In internal/recovery/drive, `TestAPlanBesideARunThatIsCutOffHasAGap`. The model in internal/base/recovery now requires that no two plans with no gap are ever taken.
