# Edits that read a busy record by `Read` collapsed for good

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 60 edits a second fell to 9 after one burst, and stayed there.
- **Cause:** Such an edit waits for its turn only when it saves. If that save lost, it kept the turn, and its next run queued behind it. Only an applied write ended a plain turn, and nothing gave one back.
- **Fix:** [A run gives back what it has not spent](unused-turns-fail-edits.md).
- **Cost:** None beyond that.
- **Test:** `TestLosersWithNothingLeftToSaveKeepNobodyWaiting` in internal/verify/sim.
