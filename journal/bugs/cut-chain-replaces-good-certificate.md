# A renewed chain that was cut short or had expired replaced a good one

- **Found by:** A tester (a model).
- **How it showed:** The file of `--tls-cert` ended inside its intermediate. Within 5 s the node served the leaf alone, callers failed, and no alert fired.
- **Cause:** `tls.LoadX509KeyPair` passes over a damaged block, and looks at no dates.
- **Fix:** Every block must be whole, and every certificate must parse. While the last chain is valid, it stays until the new one is valid too. It also stays against a lone leaf whose issuer it has as an intermediate, as that file may have ended between blocks. A longer chain that ends between blocks cannot be told from one that was shortened on purpose.
- **Cost:** A node does not start with a damaged chain. A chain that keeps an expired certificate on purpose is taken only at a start, or once the last has ended.
- **Test:** `TestOnlyAWholeAndValidChainReplacesAGoodOne`, in internal/node/callertls.
