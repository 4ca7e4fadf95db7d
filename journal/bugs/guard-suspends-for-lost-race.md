# A guard suspended a clerk who had only lost a race

- **Found by:** A tester (a model).
- **How it shows:** A transaction across groups read one stale record and built a bad value for another. It got `guard_violated`, which is final, and its actor was suspended.
- **Cause:** The first group's refusal stood, and the anchor's group was then not weighed.
- **Fix:** Refusals have one order in every group: torn, then any other, then a breach. A breach stands only once every group has voted, so a busy key has the attempt made again.
- **Cost:** A refused transaction is weighed in one more group.
- **Tests:** "guards/lost races" in `spec.TestSpec`.
