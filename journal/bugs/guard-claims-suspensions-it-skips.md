# A guard told of suspensions that never came

- **Found by:** A tester (a model).
- **How it shows:** One batch broke a rule for 1,000 actors. Every reply said that its actor was suspended, and 616 were not. Their delegate, whom the guard named, escaped both suspension and limit.
- **Cause:** A group owes at most 64 suspensions, and dropped the rest after the reply had been worded. Limits and breaches went by the actor alone.
- **Fix:** A breach that finds no room has no outcome yet: it waits for the debts to be paid, and gets `unavailable` if none is for 4 s. Where a guard names the delegate and not the actor, the delegate's limit counts, and the delegate is suspended.
- **Cost:** Such a batch goes at the pace of its suspensions. A guard that names only a delegate now suspends that, and no longer the actor. Its counts begin again at the upgrade.
- **Tests:** "guards/many actors" and "guards/delegates" in `spec.TestSpec`.
