# A second recovery forgot the first one's gap

- **Found by:** A model tester, on real processes.
- **How it showed:** A recovery that had lost a rollback's cancel was interrupted by a reboot. The next plan had no gap, and the rollback then ran to its end.
- **Cause:** The repair looked only at the last recovery's gaps, and the first one's repair had never run.
- **Fix:** It counts the gaps of every recovery after the last that any group knows to be repaired.
- **Cost:** None.
- **Test:** `TestAGapCountsUntilItsRecoveryIsRepaired`, in internal/system/repair.
