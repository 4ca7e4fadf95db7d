# gRPC's retry policies never repeated a refused call

- **Found by:** A model tester, with Node.js.
- **Cause:** Every reply began with a header, for the causal token, and a header commits a call.
- **Fix:** `UNAVAILABLE` and `RESOURCE_EXHAUSTED` come as trailers alone. Doing so for every error was simpler, but a `version_mismatch` tells the caller something, and released clients look for its token in the header.
- **Cost:** For those two codes the token is in the trailer.
- **Test:** `TestAStockRetryPolicyRepeatsRefusedCalls`, in internal/base/grpcserve.
