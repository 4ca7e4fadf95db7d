# The gRPC port ignored breaches of HTTP/2

- **Found by:** h2spec, which failed 24 of 145 cases.
- **Cause:** The server relied on the framer, which knows nothing of streams' states or of what a request needs.
- **Fix:** Frames on idle or closed streams, oversized frames, malformed requests and wrong lengths get the error that RFC 9113 names. Trailers are taken. The server reads on after a GOAWAY, so that closing does not discard it.
- **What is left:** h2spec failed 7 cases in one run. Its requests are not gRPC, so each is answered at once, with no body. Two cases want a body, and five need the stream to be still open.
- **Test:** `TestBreachesOfTheProtocolAreNamed`, in internal/base/grpcserve.
