# A node of 0.3.0 could apply a plan that lost writes on mixed builds

- **Found by:** A model tester, on real processes.
- **How it showed:** The new build [refused the plan](recovery-does-not-finalize.md). Asked through a stand-in on 0.3.0, it was applied, so the recovery's conflicts could have only parts of transactions.
- **Cause:** Only the node that made the plan compared the builds.
- **Fix:** A driver compares the histories of the nodes that its plan lists, before it freezes them and again before it commits. An upgraded node refuses that to an earlier build, and says to ask itself. A new driver gives its format in the request's nonce, as 0.3.0 takes no new field.
- **Rejected:** To refuse the report has the node left out and fenced. To refuse the commit is too late if the old node takes it first.
- **Cost:** The request does not say whether writes may be lost, so a vouch through an old node is refused too, if it lists an upgraded one. A plan of old nodes alone is as in 0.3.0.
- **Test:** `TestAnEarlierReleaseCannotLeadAnUpgradedNodeIntoALoss`, in internal/verify/compat/upgrade.
