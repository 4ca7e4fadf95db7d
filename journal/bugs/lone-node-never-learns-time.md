# A node with every shard never served while its only peer was down

- **Found by** a model tester, with one replica. A drained node was switched off, and the other restarted before it had been declared dead.
- **Cause.** A start needs two clocks, and declaring the peer dead needs the time.
- **Fix.** A node that holds every shard by itself, and hears no other clock for 3 s, takes its own, as a cluster of one does.
- **Cost.** Such a node believes a wrong clock. One that holds only some of the shards still waits for a second clock or `--trust-clock`, since a clock that is ahead would spread to the others' shards for good.
- **Test.** `TestANodeWithEveryShardServesWithoutItsPeer`.
