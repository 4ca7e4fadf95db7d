# An undo of transactions was cancelled past 4 million keys, and any fault made it find its units afresh

- **Found by:** The model that built units, and a model tester who saw 3 million changes take 155 s to link with a fault every 15 s.
- **How it showed:** In the simulation, where linking takes longer than a driver lasts, 30 drivers in a row found nothing.
- **Cause:** The driver held every key in memory, and nowhere else. A failed call, a pause, a split or a new driver dropped it all.
- **Fix:** A failed call is repeated in place. The driver saves the members that it has gathered as rows of its own group, with each group's cursor, and later how many parts of the units the groups have.
  It keeps only the transactions in memory, and reads the keys back a part at a time. Each row that it sends is the same whichever driver sends it, so a late copy does no harm.
  A recovery or a restore still begins afresh, since either may have lost members or rows.
- **Turned down:** Linking a stretch of history at a time, and carrying the open units forward. A job that adds to one total in each branch keeps every unit open to the end, so each stretch would carry them all.
- **Cost:** About 25 bytes and the key for each member, through one group's log. They are erased once the units are found. Linking that takes under a second and 4 MiB saves nothing.
  Before format 4, or on full disks, the members stay in memory, and only a failed call keeps the progress.
- **Limit:** The driver still takes 50 to 100 bytes for each transaction, and cancels the rollback at 1 GiB. By that count, not by a run, that is over 20 million changes, or over 10 million before format 4.
  A new driver joins the units again, from its own disk.
- **Tests:** `sim.TestLinkingOutlastsItsDrivers` and `unit.TestUnitsAreTheSameInLittleRoom`.
