# A replay with a limited token settled a wrong value

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** A rerun would have created a record outside the token. It stayed open, and an invoice that depended on that record was settled.
- **Cause:** The step failed as `forbidden` before its other records were noted. Only a missing function held back later work.
- **Fix:** Nothing is settled after any open work whose function cannot be run. A save of a key that cannot be loaded counts as another record.
- **Cost:** Work that is built on an edit with no intent holds back the rest of the day, until it is resolved.
- **Test:** `replay.TestNothingIsSettledAfterWorkThatCannotBeRun`.
