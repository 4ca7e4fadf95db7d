# One write jammed a group's log as the disks filled

- **Found by** a model tester, on release 0.1.0.
- **Showed as** scans, audits and snapshots hanging, and groups with no leader after a restart.
- **Cause:** the leader had logged a write before it heard that its followers were full. They refused it for ever, and nothing could commit after it.
- **Fix:** a full follower takes entries that have stayed uncommitted for 200 ms, down to a sixteenth of its reserve (`replica/refusal.go`).
- **Cost:** such writes take 200 ms longer.
- **Test:** `TestWritesInFlightAsDisksFillDoNotJamTheLog`.
