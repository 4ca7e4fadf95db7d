# Cancelled and refused gRPC uploads counted as unread for good

- **Found by:** a model tester, from the code of release 0.1.0.
- **How it showed:** only in a test: none of the dropped bytes were taken off the count. A connection with enough such uploads behind it would be closed, with its calls in flight, as if it held that much.
- **Cause:** bytes left the count only when a handler decoded their message.
- **Fix:** the server also reports the bytes that it drops.
- **Cost:** none.
- **Test:** `TestUploadsThatNoHandlerTakesAreNoLongerUnread` in internal/base/grpcserve.
