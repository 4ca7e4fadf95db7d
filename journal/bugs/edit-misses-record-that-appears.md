# An edit mishandled a record that appeared between two of its reads

- **Found by:** A model tester, from the code.
- **How it showed:** An edit that scanned past an absent key, and then got it, saved over the new record although its scan had missed it. One that found it absent by a get, and then present, had its patch fail as `not_found` and was not run again.
- **Cause:** A scan's absent keys were no base once another read had the key, and a patch on an absent base never counted as a lost race. In the Go client a save in turn also took the turn's version in place of the one that was read.
- **Fix:** In both clients the first read is the base, a scan's included, and a save of a key that has appeared runs the edit again. A save uses its turn only if it builds on that record.
- **Cost:** Such an edit runs once more.
- **Test:** `TestAnEditRunsAgainIfAnAbsentRecordAppearsBetweenItsReads` and `TestAPatchBuildsOnARecordThatWasCreatedDuringItsTurn` in `client`, and the first's twin in `python`.
