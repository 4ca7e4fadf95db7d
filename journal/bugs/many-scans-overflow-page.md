# One change passed a stock gRPC client's 4 MiB

- **Found by:** A model tester, on a build between releases.
- **How it showed:** A change with 1,000 declared scans of long keys, a large value and `before` made a page of 5.2 MB, which the client refused. The audit could not go on.
- **Cause:** Scans were limited by their number, and each has three keys.
- **Fix:** A write's reads and scans may have 1.5 MiB together. Release 0.1.0 stored no scans, so no larger change exists.
- **Cost:** A write with over about 500 scans of the longest keys is `too_large`.
- **Test:** `TestTheLargestChangeFitsAStockGRPCClient` in `service`.
