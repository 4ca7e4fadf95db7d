# A takeover lost a revocation that the standby had confirmed

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** A token was revoked with `has_it`, and wrote again after a takeover whose cut was later. Any change to the sign-in policy could be lost so.
- **Cause:** The plan's policy was the newest that a node had polled or applied. Mirrors apply up to the takeover's cut only once the plan is made, and the repair then wrote the plan's older policy over the record.
- **Fix:** A node's report has the policy as it is at the end of its mirror's log, which `store.RecordAhead` reads from entries that are not yet applied. To merge it in at the repair would have let nodes go by the older one for 2 s, and let the revoked token itself take over.
- **Cost:** A report parses the waiting entries of one group. A change of the policy just past the cut may be kept, as one that was polled already could be.
- **Tests:** `sim.TestATakeoverKeepsTheRevocationsThatItsMirrorsHaveYetToApply`.
