# Refusals that a stream's client did not read kept a goroutine each

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 500 streams of one caller made 500,000 goroutines and 3 GB.
- **Cause:** A refused request holds no share, and still got a worker that waited to send its reply.
- **Fix:** A stream receives nothing more until a refusal's reply is queued.
- **Cost:** A stream's later requests wait while a refusal is behind 64 KiB of unread replies.
- **Test:** `grpcapi.TestRefusalsThatAClientDoesNotReadKeepOneGoroutine`.
