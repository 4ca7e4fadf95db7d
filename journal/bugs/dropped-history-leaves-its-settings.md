# The settings of a history that is given up could outlast it

- **Found by:** A model developer, while fixing [kept-history-loses-its-layout](kept-history-loses-its-layout.md).
- **How it showed:** Two nodes go back to old disks and are vouched for, and `--replace-after` is changed there. The third returns, is contradicted, and its history is kept by step 3 of the runbook. The cluster ends with the new setting. It needs the third node's layout not to have changed since the old disks were copied. From the code, changes of members stay in the same way.
- **Cause:** The others' layout then follows from the third's, so it takes that, as it must after a true vouch. Only its shards are contradicted, and it keeps no earlier layout to go back to.
- **Tried:** Branches of the layout, which settle it where both sides have changed theirs. They cannot tell this case from a true vouch. That would take holding the layout back until every replica on the node has been compared with its group, and a replica whose group has moved or split finds that group only through the layout. It was not built.
- **Fix:** A recovery begins an epoch, and a fenced node takes no layout from it.
- **Test:** `TestTheSettingsOfAnEpochThatIsGivenUpGoWithIt`, in internal/verify/sim.
