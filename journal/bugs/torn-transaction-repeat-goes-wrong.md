# The repeat of a torn transaction wrote a key twice, or never got an answer

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery lost one group's part of a keyed transaction. If that was the decision, a repeat committed again. If it was another member, every repeat got `outcome_unknown`.
- **Cause:** Only the deciding group remembered the request, and a lost member was taken for a group that had not answered.
- **Fix:** Each other group that writes keeps a row too. It refuses a repeat if that row's commit lies in a gap, and the deciding group overrules this if it has the outcome. Either way the caller gets `invalid`, with the torn transaction's ID.
- **Cost:** One retry row more for each further group of a keyed transaction. One that 0.3.0 finished has none.
- **Test:** `TestTheRepeatOfATornTransactionIsRefusedForGood`, in internal/verify/sim.
