# A token of a key from the region's last second cannot take over

- **Found by** a model tester, before any release.
- **Showed:** An operator rotated the keys, issued a token and retired the old keys, and was told that the standby had that. The region was then lost, all within a second. The standby refused the takeover to the new token, whose key it did not know, and to the old one, whose key was retired. With 2 s before the retirement, the new token worked.
- **Cause:** A node of the standby verifies tokens by its own copy of the policy, for which it polls the serving region once a second. The plan goes by the mirror's record too, and so does `has_it`.
- **Fix:** A node of the standby that has polled in vain also asks the mirrors of the policy's group, which answer from their record. A mirror applies only what a takeover keeps, and a fenced store answers nothing.
- **Test:** `TestTheNewestKeysTokenCanTakeOver`, in internal/verify/sim.
