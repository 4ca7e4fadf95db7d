# A refused request was granted later

- **Found by** a model tester.
- **How it showed.** A `remove` was refused for want of nodes. Its first attempt left a stalled node after one had been added, and removed the node for good.
- **Cause.** Only grants were remembered: for nodes and settings, for actions on rollbacks, and for new rollbacks.
- **Fix.** A refusal is stored as a grant is, in the log that would hold the change. A node that would refuse by itself sends its refusal there first.
- **Cost.** Such a refusal takes a commit, and is `unavailable` while its group is down.
- **Test.** `TestARefusedChangeOfANodeIsNotGrantedLater` in internal/verify/sim, and `TestARefusedRequestStaysRefused` in internal/verify/spec.
