# Losers with nothing left to save kept their turns

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** 30 workers raced to take one claim. The 29 losers ran again and saved nothing, yet ended 2 s apart, and 14 failed after 31 s.
- **Cause:** Only an applied write ended a plain turn, and nothing gave one back.
- **Fix:** A plain turn comes with its number, over HTTP too, and `declined_turn` gives it back. The Go and Python clients give back every turn that a run has not spent. Two ways on the node were weighed. Ending a plain turn at any refused write lets a stranger end a slow editor's, and does nothing for a run that never writes. Letting the whole line go after a few lapses makes a crowd race whenever the cores are busy.
- **Cost:** One more call for each unspent turn, which Python waits for. Clients of 0.5.0, and callers with their own code, hold their turns as before.
- **Test:** `TestLosersWithNothingLeftToSaveKeepNobodyWaiting` in internal/verify/sim, and `test_a_run_that_saves_nothing_gives_its_turn_back` in python/test_runs.py.
