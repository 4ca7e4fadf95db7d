# An applied batch was reported as too large

- **Found by** a model tester.
- **How it showed.** With a 4 MiB limit on replies, a batch of which 1,000 writes were applied failed as `too_large`.
- **Cause.** Every bare `RESOURCE_EXHAUSTED` was taken to be about the request.
- **Fix.** For a call that changes something and was sent, it is `outcome_unknown`. The client checks a request's size itself, so that a true `too_large` stays definite.
- **Cost.** None.
- **Test.** `TestAReplyThatIsTooLargeLeavesTheOutcomeUnknown` in client.
