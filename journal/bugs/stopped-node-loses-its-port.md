# Another test took a stopped node's port

- **Found by:** One failure of `TestScripts/clocks` beside other tests: "address already in use".
- **Cause:** A drawn port was reserved for 30 s, and only while the command that drew it ran.
- **Fix:** Tests that stop nodes draw the ports in their own process, which keeps them for an hour. The first version of this fix kept too few for `TestScripts/grow`, whose added nodes take the next ports, and it failed once in the same way. A later reading found `TestScripts/gaps`, `TestScripts/standin` and the drill's `--lead` address still unreserved. None had been seen to fail.
- **Also:** `TestScripts/local` once read the status during a new cluster's first handover. It now waits until the cluster is whole, and asserts the same.
