# One bad causal token broke a shared client

- **Found by** a model tester.
- **How it showed.** After `Observe` of a token from the future, or of the text `undefined`, every call was `invalid`.
- **Cause.** The clients kept the greatest token, unchecked, for ever.
- **Fix.** Observed tokens are kept apart until a reply passes them. One that a node refuses is dropped, and the lower ones stay. Python refuses text that is no version.
- **Cost.** None.
- **Test.** `TestABadCausalTokenFailsOneCall` in client, and `test_a_bad_causal_token_fails_one_call` in python/test_recant.py.
