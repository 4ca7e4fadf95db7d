# A transaction returned two states of one record

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A function that only read counted one claim as both open and paid.
- **Cause:** With no save and one key, the check was skipped, as if one key meant one read.
- **Fix:** A run that applies nothing reads its records' versions again, unless it only got one. As that is no commit, it has no limit of 1,000 and no unknown outcome. If it fails, its error replaces the function's, which may rest on records that never stood together.
- **Cost:** One more read for a transaction that lists one record and saves nothing.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`, `TestWhatTheModelLeavesOutOfTransactions`, and `TestRuns` in `python`.
