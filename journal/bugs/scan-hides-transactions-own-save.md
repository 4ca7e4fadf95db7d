# A transaction's scan hid what the run had saved since it began

- **Found by:** A model tester, before any release.
- **How it showed:** A function walked one customer's accounts, and moved 10 from the first to a later one. The scan then gave that one's old value, and a put that was built on it dropped the 10. Every check passed.
- **Cause:** Both clients refused a scan after a save under its prefix, but looked only as it began. No test scanned, and nothing ran the Python client's tests of transactions.
- **Fix:** A scan gives the run's own value, and leaves out what it has deleted.
- **Also:** A put and then a delete of an unread key cancelled out, so the transaction succeeded while a record with that key stayed. The key is now read, and the delete fails with `exists`.
- **Tests:** `TestTransactions`, in client and in python.
