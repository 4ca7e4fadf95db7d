# gRPC's health `Watch` kept large requests for callers with no token

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 660 open calls of 4 MB held 2.6 GB, outside every bound.
- **Cause:** Health and reflection keep their request while they wait, and took messages of the full 64 MiB.
- **Fix:** Their messages are limited to 4 KiB.
- **Cost:** None.
- **Test:** `grpcapi.TestACallerWithNoTokenCannotLeaveALargeRequest`.
