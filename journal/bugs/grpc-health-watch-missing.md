# Stock gRPC clients' health checks did not work

- **Found by:** A model tester.
- **How it showed:** With `healthCheckConfig`, grpc-go sent 4 of 12 calls to a node that was not serving.
- **Cause:** `Watch` was left out, as it would hold up a stop.
- **Fix:** It answers, and ends when the server begins to stop.
- **Test:** `grpcapi.TestAWatchFollowsReadinessAndEndsWithTheServer`.
