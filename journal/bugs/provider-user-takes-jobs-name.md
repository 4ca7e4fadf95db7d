# A provider's user could write under a job's name

- **Found by:** A model tester, on real processes. The manual admitted it.
- **How it showed:** Under a provider's settings from 0.1.0, with no prefix, the user `billing` wrote a record. The audit of the job `billing` had that change.
- **Cause:** Only `admin` and `rescue` were refused.
- **Fix:** Under such settings each node reads the subjects in the records of tokens, and refuses changes by a user who has one of those names. A reading is good for a second, and a new token is held back for longer than that. At first it was not, and a node that failed to read went on with what it had.
- **Cost:** A person who also has a token of the cluster's own under the same name must use that until a prefix is set. Until then, these users' writes need every shard, and a token takes 1.1 s to issue. Operators' orders pass meanwhile, so that the cluster can be mended.
- **Test:** `TestWithoutAPrefixAUserChangesNothingUnderAJobsName` and `TestWithoutAPrefixAUserChangesNothingUnderANewJobsName`, in internal/api/service. The second has one node issue the token and another check the user. With one node for both, it passed without the fix.
