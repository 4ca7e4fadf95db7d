# A query's null bound was no bound over HTTP, and a value over gRPC

- **Found by:** A model tester, on real processes. Release 0.3.0 has it.
- **How it showed:** From null to "Z" gave rows over HTTP, and was `invalid` over gRPC. From null alone gave the nulls there.
- **Cause:** Only HTTP's decoder dropped the null.
- **Fix:** Every query does.
- **Cost:** Over gRPC too, only `equals` finds nulls, as the manual says.
- **Test:** `TestOverGRPCANullBoundLeavesTheRangeOpen`, in client.
