# plan-as-of-resolves-unreviewed-conflicts

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A plan's `as_of`, given to a bulk `restore` after the plan was started, took 12 conflicts where the review had shown 2.
- **Cause:** A list took its pass from the rollback's present state, and the real pass had decided no key at that moment.
- **Fix:** A list takes its pass from the rollback's record at its `as_of`. A resolution refuses an `as_of` from before the rollback ended.
- **Cost:** An operator reviews again after starting a plan. A list with an `as_of`, or of a plan, may read one more system record.
- **Test:** `TestSpec/resolves/plan's_moment`.
