# A power cut during a move left a group with no leader

- **Found by:** A model tester.
- **How it showed:** Every node came back with its disk intact, the voters stayed `catching_up`, and no vouch helped.
- **Cause:** The newcomer had the longest log, which became every voter's floor. Its seat was not known to be committed, so it could not lead, and the census counted its log as held.
- **Fix:** The census counts only the logs of known voters. What a newcomer holds was acknowledged only with a majority of the old voters, unless it also holds the next change of members, which proves its seat committed and makes it a voter.
- **Cost:** A vouch no longer waits for an entry that only such a newcomer holds.
- **Test:** `TestAPowerCutAsANewcomerGetsItsVoteNeedsNoOperator` and `TestANewcomersLogCountsOnlyOnceItsSeatIsCommitted`.
