# A rejected write was applied when it was sent again

- **Found by** a model tester.
- **How it showed.** Repeating "delete k, create k" with its keys deleted the new record, through the Go client or when the failed items went alone (`resent-item-forgets-its-rejection`).
- **Cause.** A rejection was stored, and looked for, only if a later item of the same request had that record.
- **Fix.** Every rejection of a keyed write is stored and returned again. That made the fence against late attempts needless, so it is gone. The fault suite's `at-most-once` now holds refusals to the rule too.
- **Cost.** A caller who has removed the cause of a rejection needs a new key, or ten to twenty minutes.
- **Test.** `testRejectedItemAlone` and `testRetryAfterRefusal` in internal/verify/spec, and `TestAWriteWithASingleUseKeyHasOneOutcome`.
