# A provider's user could write under a job's name

- **Found by:** A model tester, on real processes. The manual admitted it.
- **How it showed:** Under a provider's settings from 0.1.0, with no prefix, the user `billing` wrote a record. The audit of the job `billing` had that change.
- **Cause:** Only `admin` and `rescue` were refused.
- **Fix:** Under such settings each node reads the subjects in the records of tokens, and refuses changes by a user who has one of those names. It learns of a token from another node within about a second.
- **Cost:** A person who also has a token of the cluster's own under the same name must use that until a prefix is set. After a start, these users' writes need every shard once. Operators' orders pass meanwhile, so that the cluster can be mended.
- **Test:** `TestWithoutAPrefixAUserChangesNothingUnderAJobsName`, in internal/api/service.
