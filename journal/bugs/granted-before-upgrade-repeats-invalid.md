# The repeat of a request that release 0.1.0 had granted was told `invalid`

- **Found by:** A model that read the code.
- **How it showed:** A rollback with `keys` alone, an empty `prefix` or a null in its selector, or a resolve on a paused rollback, was repeated with its idempotency key after the upgrade. It got `invalid`, which says that nothing was applied.
- **Cause:** The new refusals came before the search for an earlier attempt.
- **Fix:** With an idempotency key they come after it, for resolutions too.
- **Cost:** Such a refusal now needs the shard of the record that it would have made.
- **Test:** `TestFromTheFirstRelease/all_nodes`, in `askLoosely` and `keepWhilePaused`. `TestSpec/resolves/bad_input` holds that a key lets nothing new through.
