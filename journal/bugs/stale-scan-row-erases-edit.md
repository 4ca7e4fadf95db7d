# A scan's older row erased another client's write

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A function got a record while its scan was under way, and then patched it from the scan's row. A deposit made between the two reads vanished, with no error. An edit could erase its own earlier save in the same way.
- **Cause:** A save's condition was the run's first read of the key, which here was the newer one. Gets, lists, peeks and saves each kept their own idea of what had been seen.
- **Fix:** Each run has one view, with one state for each key. A run that is shown a second state, or whose scan passes over the key, cannot save it, and runs again. An edit's list reads a record afresh if the edit has saved it since. In Go, a transaction also refuses a cursor from outside, whose rows it did not check, and a patch no longer counts as showing the whole record.
- **Cost:** A run keeps one more entry for each listed record. A Python transaction that met a newer record before its older row used to go on, and now runs again.
- **Test:** `TestAllClientsAgreeWithTheModel` in `client` runs 2,000 seeded functions with a rival writer through each client. Release 0.3.0 departs from the model in 191 of them in Go, and 169 in Python. `TestWhatTheModelLeavesOutOfTransactions` has the rest.
