# A plan called the records that it would delete "keys to put back"

- **Found by:** a model tester.
- **How it showed:** 21,280 policies that a job had created were deleted under that wording.
- **Cause:** a revert to "absent" was counted like any other.
- **Fix:** a group notes the keys that have a record and will have none, beside its outcomes. They give `counts.deleted` and a preview's `deleted_keys`. A pass that began in format 2 cannot store them, so its count is absent, and not zero.
- **Cost:** one more revision is read for each key whose first target is a put over an earlier version, outside the write lock. Deleted keys are stored twice in the outcomes.
- **Test:** `TestGoingBackToATime/deleted_records` in internal/verify/spec, and the model's counts in every random history there; `TestAPlanSaysWhatItDeletesAndAsksAboutReverts` in internal/api/console.
