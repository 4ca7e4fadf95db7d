# Going back to a contradicted disk kept the other side's sign-in policy

- **Found by:** A model tester, on real processes, before any release.
- **How it showed:** Two old disks and a stand-in went on with no recovery, and the third disk returned and was fenced. The operator emptied the others and recovered from it. A token that its history had revoked could write.
- **Cause:** The emptied nodes' copies were newer, and of the same epoch, which is all that told histories apart.
- **Fix:** A plan that lists a contradicted disk takes the policy from the replicas' records alone, and voids every token.
- **Test:** `TestGoingBackToAContradictedDiskTakesItsRecordAndVoidsTokens`, in internal/access/signin.
