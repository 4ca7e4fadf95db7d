# set-with-merge-divides-transaction

- **Found by:** A model tester, on release 0.3.0.
- **Showed as:** `set` with `others: merge` refunded one account of a derived transfer, and left the other.
- **Cause:** The set was found as for a merge, which follows only the targets' transactions. A supplied value may take back any.
- **Fix:** The request is `invalid` unless the merge reaches every linked conflict.
- **Cost:** Such a request finds its set twice.
- **Test:** `TestAValueIsNotSetBesideConflictsThatCannotMerge`.
