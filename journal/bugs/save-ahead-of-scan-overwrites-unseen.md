# A creation ahead of a scan replaced an unseen record

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A transaction put a key that was taken, further on in its running scan, and then patched it. The stored record was replaced where `exists` was due. If the key was free, the scan left the new record out.
- **Cause:** The scan made the stored row the key's base, though it yielded the run's own value. The second save took that base as its condition.
- **Fix:** A put of an unread key fixes the key's state as absent for the whole run. A list that would miss a record which the run has created, or brought into a query's range, ends with `invalid`. To yield it would send a function that makes one record for each row round for ever.
- **Cost:** Such a function must collect its list before it saves.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client`.
