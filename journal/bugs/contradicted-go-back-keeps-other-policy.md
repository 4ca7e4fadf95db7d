# Going back to a contradicted disk could keep the other side's sign-in policy

- **Found by:** A model tester, before any release.
- **How it showed:** Only in a unit test. Given a contradicted disk, and most keepers with whole copies of the other side's policy, a plan took that policy and voided no token. The tester's script, on real processes, got no revoked token through, before the fix or after it.
- **Cause:** Those copies were newer, and of the same epoch, which is all that told histories apart.
- **Fix:** A plan that lists a contradicted disk takes the policy from the replicas' records alone, and voids every token.
- **Test:** `TestGoingBackToAContradictedDiskTakesItsRecordAndVoidsTokens`, in internal/access/signin.
