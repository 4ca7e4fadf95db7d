# selector-overflows-peer-message

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** With 512 groups, a selector of 0.98 MB made a rollback or its conflict list fail on every node, every time.
- **Cause:** Each group's request had the whole selector, and all of one node's went in one message of 165 MB.
- **Fix:** A call to many groups goes in waves of at most 48 MiB.
- **Cost:** Such a call takes a round trip for each wave.
- **Test:** `TestLargeRequestsToManyGroupsGoInWaves`.
