# The upgrade refuses a sound node that logged a group's first write and never committed it

- **Found by:** A model tester, on a build between releases. It came with the fix of `release-data-believed-once`.
- **How it showed:** On 0.1.0, the leader of a group with no history logged a write and was killed. The others took other writes. At the upgrade it took no part, and said that it had another cluster's data. The others served, and nothing was lost.
- **Cause:** `sampleAtFirstChange` applies entries that may not be committed, and `differ` takes that sample for applied history.
- **Fix:** Open. None was tried, for lack of time. Such a sample could count as differing only where the peer has the same term at that index, but another cluster's young data would then pass more often.
- **Cost:** The operator must empty that node's `data/`, as its message says.
- **Test:** `TestAFirstWriteThatALaterLeaderReplacedIsNoOtherHistory` in `replica`, which is expected to fail.
