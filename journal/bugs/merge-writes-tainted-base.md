# merge-writes-tainted-base

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A merge wrote back a premium that had been computed from a bad rate, and closed the conflict.
- **Cause:** Changes between the onset and the oldest target were not tested for overlap.
- **Fix:** Every change from the onset on is.
- **Cost:** Fewer conflicts can be merged.
- **Test:** `TestSpec/intent/a_merge's_base_is_tainted`.
