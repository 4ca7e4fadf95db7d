# Replies to HEAD counted as unread

- **Found by:** A model tester, from the code of release 0.1.0.
- **How it showed:** About 300 HEADs of a large page on one connection were followed by `overloaded`.
- **Cause:** The reply's size was added to what the connection owed, and its body was never written.
- **Fix:** A reply to HEAD is not owed.
- **Cost:** None.
- **Test:** `TestRepliesToHEADDoNotCountAsUnread` in `internal/api/service`.
