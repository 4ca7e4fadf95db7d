# reverts-make-100mb-entry

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A chunk of 200 reverts of large records was one log entry of 100 MB, which stalled writes or never committed.
- **Cause:** A chunk was cut by its keys and not by its bytes.
- **Fix:** Main already ended a chunk at about 1.5 MiB of work. Only the test is new.
- **Cost:** None.
- **Test:** `TestLargeRevertsAreSpreadOverLogEntries`.
