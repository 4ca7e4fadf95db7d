# A node that no peer could reach was never replaced

- **Found by** a model tester, who closed a node's peer port to incoming connections. It stayed `down`, and its shards on two replicas.
- **Cause.** The control group judged a node by its pulses, which are calls that the node makes.
- **Fix.** The control group's leader calls each node back, and ignores the pulses of one that does not answer.
- **Cost.** One small call to each node for every three or four pulses.
- **Test.** `TestANodeThatNoPeerCanCallIsReplaced`.
