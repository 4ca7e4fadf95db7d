# A body that was cut short was called invalid

- **Found by** a model tester.
- **How it showed.** A good write whose upload stalled or ended early got `invalid`, which tells a caller not to try again.
- **Cause.** The connection's error had no code, and `invalid` is the default.
- **Fix.** It is `unavailable`.
- **Cost.** None.
- **Test.** `TestABodyThatIsCutShortIsNotCalledInvalid` in internal/api/httpapi.
