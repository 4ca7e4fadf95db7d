# After a restore that lost writes, no answer said so

- **Found by:** A model tester, on release 0.4.0.
- **How it showed:** A patch was acknowledged after the last backup, and the cluster was restored. No audit or feed had `gaps`, and a save that declared the lost version got no mark. So history showed a change without its cause.
- **Cause:** Only a recovery made gaps. A restore wrote `_restore/ID` and nothing else.
- **Fix:** The first layout has a *seam*: the cut, and the next epoch's number. The control group's first leader adds the gap, up to the agreed time, and no node serves callers while its layout has a seam without its gap. From there it is any other gap: replies name it, `_recovery/EPOCH` records it, and `rb-recovery-EPOCH` traces it. "Now" is never inside it, or a scan of a quiet group would count as built on lost writes.
- **Options not taken:**
  - *End the gap by the clock of the machine that restores.* That clock may be wrong, and the old cluster may take writes until the new one starts.
  - *Have each node add the gap from its `origin` file.* Nodes would race to different ends, and a recovery that lost the gap would not make it again.
  - *Run a real recovery at the first start.* A backup's cut is a state that a crash could have left, so there is nothing to repair, and its running rollbacks would be paused.
- **Cost:** One more rollback that follows the cluster's changes, as after a recovery. It was not measured. A restored cluster serves nobody until its control group has a leader.
- **The fault suite** then failed `minority-refuses` after its restore, with 455 writes through an isolated node. It gave each node its proxies' addresses only after a first start, and that start now stores a layout, so [the cuts missed](suite-cuts-the-wrong-links-after-a-vouch.md). A restored cluster now starts behind shared proxies.
- **Left:** Versions that the old cluster gives out after the new one has started lay past the gap, and are [now looked up](writes-after-takeover-lie-past-gap.md). A cluster that an earlier release restored gains no gap.
- **Tests:** `backup.TestARestoreNamesItsGapAndListsWhatWasBuiltOnLostWrites`, `backup.TestAFinalBackupLeavesNoGap`, `cluster.TestASeamGetsOneGapAndTheNextEpoch`, `service.TestARestoredClusterServesNobodyBeforeItHasItsGap`, `backup.TestNowIsNeverInARestoresGap`.
