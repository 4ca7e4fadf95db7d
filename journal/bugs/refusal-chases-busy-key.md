# The refusal of a keyed resolve never came while its record kept changing

- **Found by:** a model tester, from the code.
- **How it showed:** in the simulation, a resolve for a rollback that does not exist ran until its deadline, as eight editors wrote to its key.
- **Cause:** the refusal was noted on condition that the record had not changed since it was read, and that was tried again for ever.
- **Fix:** such a refusal does not depend on the record, so it is noted with no condition.
- **Cost:** none.
- **Test:** `TestAKeyedResolveOfABusyRecordGetsItsRefusal` in internal/verify/sim.
