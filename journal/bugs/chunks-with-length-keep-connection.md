# A request with both chunks and a length left its connection open

- **Found by:** A model tester.
- **Cause:** net/http goes by the chunks and drops `Content-Length`. A proxy that went by the length would disagree about where the next request begins.
- **Fix:** The connection ends after any chunked request, since a handler cannot see the dropped header. Telling the two apart would take a second parser between TLS and net/http.
- **Cost:** A client that sends chunks opens a connection for each such request.
- **Test:** `TestNothingThatFollowsChunksIsTakenForARequest`, in internal/base/quickhttp.
