# Binary metadata that was joined with commas was refused

- **Found by:** A model tester, with nghttp.
- **Cause:** The value was decoded whole.
- **Fix:** It is split first. A refused encoding now also names the accepted one.
- **Test:** `TestJoinedBinaryValuesAreSplit` and `TestARefusedEncodingComesWithThoseAccepted`, in internal/base/grpcserve.
