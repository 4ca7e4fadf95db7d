# A peek hid the transaction's own save

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A function raised a rate, peeked at it, and priced a policy at the old one.
- **Cause:** A peek always asked the cluster.
- **Fix:** A peek of a record that the run has read or saved is a get. A peeked record is checked if the run goes on to save it. Lists also obey their options over the run's saves: a query drops a record that no longer matches, `Fields` cuts it down, and `AsOf` shows the past.
- **Cost:** None.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`, and `TestWhatTheModelLeavesOutOfTransactions`.
