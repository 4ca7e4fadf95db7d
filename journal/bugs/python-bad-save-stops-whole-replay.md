# One bad save ended a whole Python replay

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A value that is not JSON, or an empty key, raised a bare error for all of a turn's results. Each turn also ran every call, however few results fitted.
- **Cause:** Results were encoded only together.
- **Fix:** A save is checked as it is made. A turn ends at 4 MiB of results or 30 s.
- **Cost:** Each result is encoded twice more.
- **Test:** `test_a_bad_save_in_a_replay_fails_only_its_own_work`, `test_a_replay_runs_no_more_calls_than_fit_a_turn` in python/test_recant.py.
