# A replaced disk never refilled once the node's first peers were gone

- **Found by** a model tester, who followed "Replace a disk" after the other two founders had been replaced.
- **Cause.** `node.json` names only the nodes of its day. The node asked those, and refused the links of the present members.
- **Fix.** A node greets each peer that it misses, twice a second, and sends the changes to the layout that the peer lacks. Any certificate of the cluster's may bring them, but a removed node's.
- **Cost.** The greeting may be followed by one message.
- **Test.** `TestAReplacedDiskRefillsThoughItsNodeKnowsNoMember`.
