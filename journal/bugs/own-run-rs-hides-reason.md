# A repair whose run began with `rs-` lost its reason for limited tokens

- **Found by:** A model tester, on the fix of [reverts-show-hidden-reason](reverts-show-hidden-reason.md).
- **How it showed:** An auditor who was limited to prefixes got such a repair with no `reason`.
- **Cause:** Any such run was taken for a bulk job's ID, and a job that cannot be found has its reason hidden.
- **Fix:** Only a run with the whole form of a job's ID is taken for one.
- **Cost:** None.
- **Test:** `TestALimitedTokenGetsNoReasonOfAWiderOrder`, in internal/verify/spec.
