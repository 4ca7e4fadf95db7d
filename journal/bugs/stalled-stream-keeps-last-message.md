# A stream that stalled in its next message kept the last one's memory

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 630 streams held 2.6 GB, of which none was counted.
- **Cause:** The rest of the input was a slice of the large message's array.
- **Fix:** After a large message the rest is copied.
- **Cost:** One copy of at most a window.
- **Test:** `grpcserve.TestTheStartOfTheNextMessageKeepsNoLargeOneInMemory`.
