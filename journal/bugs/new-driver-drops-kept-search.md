# A new driver dropped the search that the groups had kept

- **Found by:** A tester (a model).
- **How it shows:** It chose windows, and followed a chain again from its first target.
- **Cause:** The age of the pass counted as time that searches had wasted, even if the groups still held the search.
- **Fix:** That time does not count against a search that is held.
- **Cost:** None.
- **Left:** With none held, an outage or a long linking still counts as wasted, and may send a new driver to windows.
- **Tests:** `trace.TestANewDriverGoesOnWithAKeptSearchHoweverOldThePass`.
