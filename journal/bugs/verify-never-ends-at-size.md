# `verify` could not check a replica whose derived files took over a minute

- **Found by** a model, by reading. A test then showed it.
- **Showed:** With a slow archive standing in for size, every replica was listed as not checked, with `context deadline exceeded`.
- **Cause:** The check was one call between nodes, which may take a minute. Each of four tries began again.
- **Fix:** The check outlives a call. A call waits 45 s for it, and the caller asks again. It ends when its caller leaves, or a minute after the last call.
- **Cost:** Two verifications that overlap share one check.
- **Test:** `sim.TestVerifyOutlastsTheLimitOfACall`.
