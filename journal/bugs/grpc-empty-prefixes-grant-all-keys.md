# Over plain gRPC, an empty list of prefixes granted every key

- **Found by:** A model tester, on real processes. [An earlier fix](empty-list-widens-listing-or-token.md) covered only the project's clients.
- **How it showed:** A program with its own stubs asked for a token for a broker with no customers yet, and got one that read the payroll.
- **Cause:** An empty list and an absent one are the same bytes, and absent meant all keys. A provider's rules have the same form.
- **Fix:** The metadata `recant-all-keys` must say how many such grants a request means. A new field would have been refused by older nodes.
- **Cost:** Once an upgrade is finalized, older command lines and Go clients can issue no token for all keys. Empty lists in filters and selectors still mean no filter over plain gRPC: nearly every request leaves one out, so callers would send any such header blindly.
- **Test:** `TestOverGRPCAllKeysAreGrantedOnlyIfThatIsMeant`, in internal/verify/spec.
