# A test judged what a node returned after its power was cut

- **Found by:** One failure of `TestGroupsMoveWhileANodeIsAway` in CI: "n1 returned use of closed network connection".
- **Cause:** The test required a clean exit of the node that it removed, also in the case where it had cut that node's power. The simulation takes the network away a moment before it ends the process, and the node may notice.
- **Fix:** The test now starts that node again, and requires that it hears of its removal and stops cleanly. `requireExit` fails every time for a process that the test itself ended, so the mistake cannot hide in another test.
