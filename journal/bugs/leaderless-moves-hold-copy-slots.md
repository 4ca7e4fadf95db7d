# Moves of groups with no leader held up other groups' repairs

- **Found by:** A model tester, reading the code.
- **How it showed:** In the planner's test, a dead node's other replicas were never placed elsewhere.
- **Cause:** Each move counted against its nodes' two copies, even if its group waited for a vouch.
- **Fix:** A move whose group has had no leader for three pulses counts as no copy.
- **Cost:** None: a node still fetches two copies at a time.
- **Test:** `TestMovesOfGroupsWithNoLeaderHoldUpNoRepair`.
