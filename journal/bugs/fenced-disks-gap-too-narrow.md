# A gap that a fenced disk showed was too narrow

- **Found by:** A model tester, on real processes.
- **How it showed:** After a wrong vouch, the returning disk added a gap of one nanosecond. A total that had scanned the lost write was no conflict, and `verify` did not list the torn transaction.
- **Cause:** The gap ran from the first lost version to the last. Scans and commit times lay outside that.
- **Fix:** It begins below the lowest lost commit time and the disk's oldest lock. It ends at the recovery, or at the disk's last committed stamp if that is later.
- **Cost:** Every declared scan in that longer span is listed.
- **Test:** `TestAGapThatAFencedDiskShowsLastsUntilTheRecovery`, in internal/verify/sim.
