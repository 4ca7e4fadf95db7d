# A gap left out transactions that its survivor had locked

- **Found by:** A model tester, on real processes.
- **How it showed:** A feed's follower who did as the manual says ended with a copy that differed from history. A get at such a transaction's commit time gave a new version, and named no gap.
- **Cause:** The gap began at the survivor's last stamp. Readers go by commit times, and a transaction that was still locked could have committed before that.
- **Fix:** The gap begins at the survivor's oldest lock, if that is earlier. The manual says that a copy is trimmed by commit times.
- **Cost:** Gaps are longer by that lock's age. A node's report has one more field, in format 4.
- **Left:** Gaps that are already recorded keep their spans.
- **Test:** `TestAGapHasTheCommitTimeOfATransactionThatItsSurvivorHadLocked`, in internal/verify/sim.
