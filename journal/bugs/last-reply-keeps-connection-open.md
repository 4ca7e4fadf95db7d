# A stopping node's last reply did not say that it was the last

- **Found by:** A model tester, from the code.
- **How it showed:** Only in a test. A stock client could send its next write down the closing connection, and be left in doubt by a clean stop.
- **Cause:** `quickhttp` wrote no `Connection: close`.
- **Fix:** It does once the server is stopping, as `net/http` does.
- **Cost:** None.
- **Test:** `TestShutdownAnswersWhatHasStartedAndWaitsForNothingElse`.
