# A restored cluster's new gap reached back to an inherited one

- **Found by:** A model tester.
- **How it showed:** After going back to fenced disks, the gap covered the restored cluster's whole life, and sound records were flagged.
- **Cause:** `PartedAt` compared the epochs of inherited gaps, which another cluster had numbered, with its own.
- **Fix:** It looks only at the cluster's own gaps.
- **Cost:** None. A gap that was recorded too wide stays, and only lists too much.
- **Tests:** `recovery.TestAnInheritedGapDoesNotSayWhereHistoriesParted`.
