# A rollback said "not applied" after suspending actors

- **Found by** a model tester.
- **How it showed.** In an outage, a rollback of 200 actors with `suspend_actor` got `unavailable`, with some of them suspended.
- **Cause.** An error in the loop over the actors was returned as it was.
- **Fix.** After the first suspension every error is `outcome_unknown`, and says how far the call came.
- **Cost.** None.
- **Test.** `TestARollbackThatHasSuspendedAnActorIsNotCalledUnapplied` in internal/verify/sim.
