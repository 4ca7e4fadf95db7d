# Keeping the provider did not keep what its users had issued before an edit

- **Found by:** a model tester, in the fix of `issued-tokens-outlive-their-issuer`.
- **How it showed:** After any change of the rules, revoking `admin` with the provider kept ended the tokens that its users had issued earlier.
- **Cause:** Each version of the settings had an ID of its own, and only the newest was kept.
- **Fix:** An edit keeps the ID if all that made someone an operator is still there. Otherwise the earlier settings may have let in someone whom these do not, and keeping these says nothing of that. The tester then found that the caller's provider was kept only if its last editor was the one revoked (`asking-provider-not-kept-after-edit`). It is now always kept.
- **Cost:** None.
- **Test:** `TestAKeptProviderKeepsWhatItsOperatorsIssuedBeforeAnEdit` and `TestTheProviderOfWhoeverAsksIsKeptThoughAnotherSetItLast`.
