# A token of a key from the region's last second cannot take over

- **Found by** a model tester, before any release.
- **Showed:** An operator rotated the keys, issued a token and retired the old keys, and was told that the standby had that. The region was then lost, all within a second. The standby refused the takeover to the new token, whose key it did not know, and to the old one, whose key was retired. With 2 s before the retirement, the new token worked.
- **Cause:** A node of the standby verifies tokens by its own copy of the policy, for which it polls the serving region once a second. The plan goes by the mirror's record too, and so does `has_it`.
- **Fix:** Open. The copy could follow the mirrors' record, if their data is of the node's epoch.
- **Until then:** Restart a node of the standby with `--rescue`. Its token can order the takeover.
- **Test:** `TestTheNewestKeysTokenCanTakeOver`, in internal/verify/sim, which is expected to fail.
