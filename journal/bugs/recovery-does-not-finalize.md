# A recovery during an upgrade from 0.3.0 did not finalize it

- **Found by:** A model tester, on real processes.
- **How it showed:** The cluster stayed in format 3, against the runbook. A restored cluster then used a recovery's number twice. With stand-ins on 0.3.0, the recovery's conflicts had only parts of transactions.
- **Cause:** A plan raised the format to 3, whatever the builds.
- **Fix:** A report gives its build's newest format. A plan takes that if all its nodes agree. If they differ, a plan that may lose writes is refused.
- **Cost:** A vouch now ends this upgrade, as it ended the last. A node of 0.3.0 [cannot lead upgraded ones](old-node-drives-lossy-mixed-recovery.md). The report's new field is sent before the finalize, and 0.3.0 ignores it.
- **Test:** `recovery.TestARecoveryFinalizesAnUpgradeAndLosesNothingOnMixedBuilds`.
