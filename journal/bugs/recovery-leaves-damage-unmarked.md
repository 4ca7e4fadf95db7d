# After a recovery, a rollback that marks left damage unmarked

- **Found by:** A tester (a model).
- **How it shows:** A recovery lost a group's reverts, and the rollback was paused. The bad values had no mark, and `if_clean` passed. If it lost a plan's cancel, no group marked again.
- **Cause:** The order to mark was sent only while the pass was dry, had no version, and its end was final.
- **Fix:** From format 6 one order carries the record's version, and the driver sends it in every state. A recovery writes the record again if a group has obeyed a lost version.
- **Cost:** One more call to each group at each change of state.
- **Tests:** `sim.TestDamageThatARecoveryBringsBackIsMarkedAgain` and `sim.TestAPlanMarksAgainIfARecoveryLosesItsCancel`.
