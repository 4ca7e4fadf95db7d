# A replay's tenth try missed the work that raced it

- **Found by:** a tester (a model).
- **Showed:** A statement kept a balance that the replay had changed, and was not listed.
- **Cause:** It wrote a clean record first and looked for readers after, and the look shared its count with lost races.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** [That work is settled by hand](replay-leaves-other-records-open.md).
- **Test:** `replay.TestNothingIsSettledOnWhatAStepWouldHaveChanged`.
