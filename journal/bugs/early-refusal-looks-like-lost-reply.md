# A large HTTP request that was refused early looked like a lost reply

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** With an expired token, Python's batch was sent again for 30 s and ended as `outcome_unknown`. So did some that were over their caller's share.
- **Cause:** The node answered and closed with the body unread. A client that sends all before it reads saw only a broken connection.
- **Fix:** The node answers, and then reads and drops the rest, for a minute at most. That serves every client.
- **Cost:** A refused body still crosses the network. It takes no memory or share.
- **Test:** `service.TestACallerThatSendsAllBeforeItReadsHearsItsRefusal`.
