# A refused request was applied by its repeat, once its prefix was partitioned

- **Found by:** A model tester, on real processes.
- **How it showed:** Transactions under an empty prefix got `actor_suspended`. After the prefix was partitioned, 14 of 20 repeats were applied. Plain writes did the same.
- **Cause:** A refusal is a row in its key's group. A partition moves the key, and the row stayed behind.
- **Fix:** Once every group lists the partition, and before the layout lets writes through, those rows are copied to their keys' new groups. Declining the partition until they expire was the other option, but one mistyped delete would then block it for twenty minutes.
- **Cost:** A declaration reads every group's retry rows. The copy needs format 4, so a new partition is refused until an upgrade is finalized. A backup that is cut between the groups' claims and the copy would have the partition without the copied rows, so it copies them itself, and takes a later cut.
- **Tests:** `TestRefusalsFollowTheirKeysToANewPartition` and `TestABackupAmidADeclarationKeepsTheRefusals`, in internal/verify/sim.
