# `cluster top` showed a stopped job as writing

- **Found by:** A tester (a model).
- **How it shows:** 20 s after the last change, it still counted 500 "in the last 5s".
- **Cause:** Its span ended at a cut, which stays at the last change.
- **Fix:** It ends at the present, which a status now gives over gRPC. The caller's own clock may be wrong.
- **Cost:** One more call.
- **Tests:** testdata/top.txtar in internal/tools/cli.
