# An operator's act that was recorded at once could be labelled as late

- **Found by:** `TestARebootedNodeWaitsForADeadOneUntilItIsVouchedFor`, which failed once.
- **How it showed:** A vouch succeeded, and its reason in history ended with "(asked at …)", which is meant for records that are written late.
- **Cause:** Nodes write what they owe once a second. That raced with the call's own attempt.
- **Fix:** A new debt is left to its call for 5 s.
- **Cost:** A record whose call fails sooner comes up to 5 s later.
- **Test:** `TestAVouchThatIsRecordedAtOnceKeepsItsReason`.
