# A batch's later item overtook one with `resolves`

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** While another shard was down, a put with `resolves` was `unavailable`, and the same batch's patch of its key landed. Sent again, the put failed against that patch.
- **Cause:** Each cause of a passing refusal had to hold back the key's later items by itself, and this one did not.
- **Fix:** Before a batch is written, every item behind one of its key that is `unavailable` or `overloaded` gets the same refusal.
- **Cost:** Those items wait for the outage too.
- **Test:** `TestNoItemOvertakesOneThatWasPutOff` in `internal/api/service`.
