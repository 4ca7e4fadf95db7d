# The repeat of a resolution was refused

- **Found by** a model tester.
- **How it showed.** Once its starter was suspended, a repeat got `actor_suspended`, although the job had written.
- **Cause.** The checks came before the look for the key's job.
- **Fix.** The job is looked for first. Refusals of resolutions and of single resolves are now kept too, so a late attempt cannot write after one.
- **Cost.** A keyed resolution takes one more read, and each single resolve leaves a row.
- **Test.** `testResolutionKeys` in internal/verify/spec.
