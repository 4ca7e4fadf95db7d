# One key started two rollbacks

- **Found by** a model tester.
- **How it showed.** The same request and key, sent for another actor, made a second rollback with a later cut.
- **Cause.** The actor was hashed into the rollback's ID, and not into the digest of its request. Bulk resolutions did the same.
- **Fix.** It is in the digest, so the repeat is `invalid`. The ID that release 0.1.0 would have given is looked up too.
- **Cost.** None.
- **Test.** `testRollbackKeyWithAnotherActor` and `testResolutionKeys` in internal/verify/spec.
