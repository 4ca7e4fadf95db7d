# A large HTTP request that was refused early looked like a lost reply

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** With an expired token, Python's batch was sent again for 30 s and ended as `outcome_unknown`. So did some that were over their caller's share.
- **Cause:** The node answered and closed with the body unread. A client that sends all before it reads saw only a broken connection.
- **Fix:** The node answers, and then reads and drops the rest, for a minute at most. That serves every client.
- **The first fix bred two bugs,** which a second tester (a model) found. After a stall of a minute the connection stayed open, and the rest of the body was served as a request (`stalled-refusal-parses-body-as-request`). A stalled body also held a stop up for 5 s (`refused-upload-holds-up-stop`). The rest must now come at 16 KiB in 3 s, and the connection ends unless it all does. A client that pauses for longer still sees a broken connection (`paused-upload-loses-refusal` showed that at 1 s).
- **Cost:** A refused body still crosses the network. It takes no memory or share.
- **Test:** `service.TestACallerThatSendsAllBeforeItReadsHearsItsRefusal`, `service.TestARefusedBodyThatStallsEndsItsConnection`.
