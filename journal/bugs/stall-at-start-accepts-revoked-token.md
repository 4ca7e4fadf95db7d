# A node that stalled as it started served a revoked token

- **Found by** a model tester, and one CI run of `TestAStallAtTheStartLetsInNoRevokedToken`.
- **Showed:** A token that was revoked while a node was down got 200 from it for about half a second after its start.
- **Cause:** The follower adopted no answer until every group had replied, and after 1.5 s the node served by its old copy.
- **Fix:** One rule, in `internal/access/signin`: a node lets a request in only if it was sure within the last 2 s that it lacked no acknowledged change. Each answer is adopted as it arrives.
  The plain form of the rule, "only the policy's leader can confirm", would let one shard take the whole cluster down, and `TestSignInOutlivesItsShard` forbids that. So a change is acknowledged
  once half of the keepers have saved it, and more than half of them can confirm too.
- **Cost:** A node that reaches neither the policy's shard nor most keepers serves only routes, and an operator's status and vouch. It used to serve its sound shards for ever, and the past for 10 s.
  A change of policy takes one more round trip and a file's sync, and is `outcome_unknown` with under half of the keepers up. A lone node's first status waits 3 s. Peers have a new service, `SignIn`.
- **Test:** `TestAStallAtTheStartLetsInNoRevokedToken`, unchanged, and the tests in `internal/verify/sim/revocations_test.go`.
