# The repeat of a torn transaction was told that nothing had been written

- **Found by:** `TestGapSeeds`, in its first 24 seeds.
- **How it showed:** A recovery lost a transaction's decision and kept another member. One of the lost records was edited again. The repeat got `version_mismatch`, so its caller would read again and apply the kept member twice.
- **Cause:** The group with the kept member [refused the repeat as torn](torn-transaction-repeat-goes-wrong.md), but the votes were joined to the first refusal.
- **Fix:** That refusal outranks any other. For an hour after a recovery, a refusal also waits to hear from a group whose keys are busy. That part has no test.
- **Cost:** In that hour, such a refusal comes later.
- **Test:** `txn.TestNoOtherRefusalHidesThatATransactionIsTorn`.
