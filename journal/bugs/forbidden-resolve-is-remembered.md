# A write with `resolves` stayed `forbidden` after its caller got the role

- **Found by:** A model tester, on real processes.
- **How it showed:** A token with only `resolver` wrote a key with no open conflict. Its repeat with `writer` was still `forbidden`. A put of an existing record got `exists`, with the version of a record that the token may not read.
- **Cause:** The refusal travels to the leader in the write's finding, as an earlier attempt may have been applied. The leader stored it like any other, and judged the condition first.
- **Fix:** A finding's refusal comes before every condition, also where it names no rollback that exists. `forbidden` is not stored, for writes or either kind of transaction.
- **Cost:** None.
- **Test:** `TestAMissingRoleIsNoOutcomeAndShowsNoRecord`, in internal/verify/spec.
