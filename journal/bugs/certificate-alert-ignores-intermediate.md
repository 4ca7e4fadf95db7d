# The expiry metric passed over an intermediate that ends first

- **Found by:** A tester (a model).
- **How it showed:** It said 90 days for a chain whose intermediate ended in 2, so no alert would have come before callers failed.
- **Cause:** It gave the leaf's end.
- **Fix:** It gives the earliest end in the chain.
- **Cost:** None.
- **Test:** `TestAChainExpiresWithItsEarliestCertificate`, in internal/node/callertls.
