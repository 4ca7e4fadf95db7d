# A quick editor starved a slow one

- **Found by** a model tester.
- **How it showed.** An edit that took 300 ms lost every run to one that came every 20 ms, unless both were in Go and the slow one only used `Get`.
- **Cause.** The quick editor never loses, so it takes turns only if it hears that it spoiled one. That was not reported for plain turns, nor over HTTP. And a Go edit gave up its turn at a scan, and neither client took one for `read` or `scan`.
- **Fix.** Every write that ends or spoils a turn has `out_of_turn`, over HTTP too, and Python heeds it. An edit that loses twice at one record with no turn at its save takes a plain turn there before its function runs.
- **Cost.** None.
- **Test.** `TestAQuickEditorDoesNotStarveASlowOneThatScans` in client, and `test_a_quick_editor_does_not_starve_a_slow_one` in python/test_recant.py.
