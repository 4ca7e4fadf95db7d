# A Go query counted records that it had not yielded

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** After taking one record from a query, a put replaced another that the function never saw. With 1,000 matches, the transaction had too many checks.
- **Cause:** `Query` was built on `QueryPage`, which notes the whole page.
- **Fix:** Scans and queries share one walk, which notes a record when it yields it. A query still declares its whole page.
- **Cost:** None.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`.
