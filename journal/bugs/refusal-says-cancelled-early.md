# A refusal said that a rollback was paused or cancelled before its groups had stopped

- **Found by:** A model tester, in the code.
- **How it showed:** With a group cut off, a cancel got `outcome_unknown`, and a pause was then refused because the rollback "is cancelled". That group had not heard of it.
- **Cause:** A status first makes sure that every group has stopped, and the refusals of actions and resolves did not.
- **Fix:** An action's refusal does the same, and says "being stopped" if it cannot. A resolve's says only that the rollback has not ended.
- **Cost:** With a shard down, such a refusal waits for it as a status does.
- **Test:** `sim.TestARefusalSaysCancelledOnlyOnceEveryGroupHasStopped`.
