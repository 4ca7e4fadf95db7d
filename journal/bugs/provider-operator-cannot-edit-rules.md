# An operator who signed in through the provider could not change its rules

- **Found by:** a model tester, as a lead.
- **How it showed:** Adding an unrelated rule gave "this would void the token that asks for it".
- **Cause:** Any change of the settings counted as voiding a token that the old ones had mapped.
- **Fix:** The token is verified under the new settings, and must still be an operator's over all keys.
- **Cost:** None.
- **Test:** `TestAProvidersOperatorMayChangeItsRulesButNotLockThemselvesOut`.
