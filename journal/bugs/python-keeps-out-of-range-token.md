# A token that was out of range was never dropped

- **Found by** a model tester.
- **How it showed.** After `observe("ffffffffffffffff")` every call failed.
- **Cause.** The fix for `bad-causal-token-breaks-client` knew only the refusal of a token from the future, and a node refuses this one as a header that it cannot parse.
- **Fix.** Both clients drop a token after either refusal.
- **Cost.** None.
- **Test.** `TestABadCausalTokenFailsOneCall` in client, and `test_a_bad_causal_token_fails_one_call` in python/test_recant.py.
