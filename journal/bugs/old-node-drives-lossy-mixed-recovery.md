# A node of 0.3.0 can apply a plan that loses writes on mixed builds

Open.

- **Found by:** A model tester, on real processes.
- **How it shows:** The new build [refuses the plan](recovery-does-not-finalize.md). Asked through a stand-in on 0.3.0, it is applied, and the recovery's conflicts may have only parts of transactions.
- **Cause:** Only the node that makes the plan compares the builds.
- **Fix to try:** To refuse the commit is too late if the old node takes it first. A new node could refuse the freeze, but that does not say whether writes may be lost, so it would also stop every vouch through an old node. And 0.3.0 refuses a request with a new field, so one that it knows would have to mark a new driver.
- **Test:** None yet.
