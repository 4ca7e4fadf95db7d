# A put of a peeked record undid a deletion

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A transaction peeked at a record and put a value built on it. Another client had deleted it in between, and it came back.
- **Cause:** The put took the key for unread, and so for absent, before its peeks were checked.
- **Fix:** A save first makes its key's peeks part of the run's view.
- **Cost:** A put of a peeked record now replaces it, where it used to fail with `exists`.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`, whose model had the same hole.
