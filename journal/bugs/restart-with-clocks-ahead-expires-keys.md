# A restart with the clocks a day ahead expired idempotency keys

- **Found by:** a model; the manual admitted it.
- **How it showed:** All nodes stopped, and started with their clocks three days ahead. A write that was repeated at once was applied again, and a repeated change of settings undid a later one.
- **Cause:** A stop of over a day was believed. A vouch's key, and the search of history for a conditional write's first result, went by the agreed time with no such guard at all.
- **Fix:** Nothing expires until a leader has watched the time run steadily for ten minutes. Each group notes how far that has come, even when nobody writes, so a restart does not make old keys live again. The search of history stops at that note.
- **Cost:** A key from the last half hour before a stop is honoured for ten minutes after the start, however long the stop was. So the script of `create-key-never-expires`, whose three days are a jump of the clocks, must wait that long.
- **Test:** `TestNoJumpOfTheTimeShortensTheLifeOfAKey`, `TestTheKeyOfACreationExpires` and `TestAStaleWriteDoesNotSearchOldHistory`.
