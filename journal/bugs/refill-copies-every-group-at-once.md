# A node with a new disk fetched all its groups at once

- **Found by** a model tester, who counted 47 copies of 48 under way.
- **Cause.** Only the planner limited copies, and a refill needs no plan.
- **Fix.** A node fetches two at a time. An empty replica stays in its group, and votes, until its turn. Senders have no limit of their own, so several nodes that refill together may each take two from one.
- **Cost.** A refill of many small groups takes longer, by about a heartbeat for every two.
- **Test.** `TestAnEmptiedNodeFetchesTwoCopiesAtATime`.
