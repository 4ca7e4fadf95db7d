# A provider's logout token could write

- **Found by:** A model tester.
- **How it showed:** A back-channel logout token for Recant's audience wrote a record as the user who had logged out, given a rule on `sub`.
- **Cause:** The library checks the signature, the issuer, the audience and the dates. Nothing asked what the token was for.
- **Fix:** A token with an explicit type, such as `logout+jwt`, is refused unless that is an access token's or an ID token's. A type is optional, so the claims that define other tokens are refused too:
  an object `events`, `token_introspection`, and a claim `typ` of `Logout`, `Refresh` or `Offline`.
- **Not chosen:** A list of all the accepted values of `typ`. A provider with an unusual plain value would have been locked out by an upgrade.
- **Test:** `auth.TestOnlyTokensForSigningInAreAccepted`.
