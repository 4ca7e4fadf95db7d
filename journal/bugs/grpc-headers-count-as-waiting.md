# A sound gRPC connection was cut after many calls with a large token

- **Found by:** A model tester, with Node.js and h2load.
- **How it showed:** With a token of 3,900 bytes, the node closed the connection after 50,000 to 400,000 calls, for "too many bytes are waiting".
- **Cause:** The gate counted every byte that it read, and handlers gave back an estimate: the message and 512 bytes. Larger headers piled up.
- **Fix:** No estimate. `grpcserve` reports what it keeps: the headers of open calls, and input that no handler has taken. Handlers report nothing.
- **Cost:** Four updates of a counter for a call, where there were two. Not timed.
- **Test:** `TestAnsweredCallsHoldNothing` and `TestUploadsThatNoHandlerTakesAreNoLongerUnread`, in internal/base/grpcserve.
