# A rollback's status named writers outside a token's prefixes

- **Found by:** A model tester.
- **How it showed:** A token that was limited to a prefix read the status of a wider rollback. `unconditional_actors`, `before_from` and the warnings named actors who had written only to other keys.
- **Cause:** Only the selector was hidden from such a token.
- **Fix:** Unless the selector's keys or prefix lie inside the token's, those counts are summed under `(more)`, and the warnings are worded from that.
- **Cost:** The counts are not kept by key, so the token also loses the names of those who wrote inside, as it does in the status of any undo of a rollback.
- **Test:** `TestAStatusTellsNothingOfKeysOutsideThePrefixes`, in internal/api/service.
