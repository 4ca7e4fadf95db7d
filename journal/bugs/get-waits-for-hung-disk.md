# A get that is already reading a hung disk waits

- **Found by:** A model that read the journal for admitted limits.
- **How it shows:** A leader's disk hangs during a read of current values. Within about a second the node hands over its groups, and new calls are answered. The first call waits until the disk answers or its caller gives up. Audits, scans and reads of the past move to another replica.
- **Cause:** The system cannot interrupt that read, and a call to a leader on the same node runs on its caller's goroutine (`attemptAsModeSays` in internal/replication/route).
- **Fix:** None, and none was tried. Each such call would have to run apart from its caller, as `attemptUntilDone` runs the others. That changes the path of every get, and who owns its request and its memory. No answer is wrong, and the call can be repeated.
- **Test:** `node.TestAGetLeavesAReadThatHangs`, which is expected to fail.
