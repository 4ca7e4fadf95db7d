# Keeping the provider kept the tokens of an operator whom an edit had shut out

- **Found by:** A model tester, on a build between releases.
- **How it showed:** A first list of `clients` shut a user out. A revocation with `--keep provider` still spared the operator's token that she had issued.
- **Cause:** An empty list of clients was taken for the narrowest, though it is the widest. A new `subject_claim`, or a new earlier rule with prefixes, was not looked at.
- **Fix:** Each of those edits now counts as taking a way of being an operator away.
- **Cost:** After such an edit, tokens that the provider's users issued earlier must be kept by their IDs.
- **Test:** `TestAnEditThatMayShutAnOperatorOutKeepsNoneOfTheirTokens` in `auth`.
