# A provider's sound keys and tokens were refused

- **Found by:** A model tester.
- **How it showed:** Every token got 401 if a key's `x5c` had a negative serial number, or if access tokens had another algorithm than ID tokens.
- **Cause:** The library refuses a whole key for a flaw in its certificate. And we held all tokens to the list for ID tokens.
- **Fix:** Certificates are dropped before a key is read. Any algorithm with a public key will do.
- **Test:** `auth.TestAnyPublishedKeyMaySignWhateverItsCertificate`.
