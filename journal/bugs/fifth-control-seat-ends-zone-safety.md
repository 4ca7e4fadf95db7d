# A seventh node could put most of the control group in one zone

- **Found by** a model tester. With zones of five, one and one nodes, the loss of the first ended the control group for good.
- **Cause.** `ControlSeats` chose five seats by the count of nodes alone.
- **Fix.** It takes five only if they are no more bound to one zone or machine than three would be, and goes back to three when that ends. Shrinking drops the most crowded seats.
- **Cost.** Such a cluster's control group outlasts one lost node, not two.
- **Test.** `TestTheControlGroupNeverHangsOnOneOfThreeZones`.
