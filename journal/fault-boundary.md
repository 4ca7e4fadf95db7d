# The boundary of the fault model

The manual lists [five cases](../docs/promises.md#the-boundary-of-the-fault-model) in which no rule can do better. Each was looked at again, with the other admitted losses that concern disks, members and clocks.
A case stands only if a harmless run gives every node the same disk and the same messages, and the cluster must serve in that run.

## Closed

| Case | Where |
| --- | --- |
| Any number of disks known to be lost, beside a minority that are old unawares; a disk that is put back | [level-old-copy-passes-for-power-cut](bugs/level-old-copy-passes-for-power-cut.md) |
| Two old disks in turn, before a finalize | [old-disks-refill-before-finalize](bugs/old-disks-refill-before-finalize.md) |
| Removed nodes that are cut off, and have not rebooted | [removed-nodes-found-shards-again](bugs/removed-nodes-found-shards-again.md) |
| A restarted replica serves before it has compared | [slow-restart-serves-altered-history](bugs/slow-restart-serves-altered-history.md) |

## No rule on the nodes can close these

| Case | The harmless run that looks the same | What a stricter rule would mean |
| --- | --- | --- |
| Most disks are older copies, and none is known to be, in reach of the members or not | Those machines lost power at the instant of the copies, and any other was behind | An operator after every power cut, and after any two reboots together |
| A vouch for an older copy | A vouch for the right disk, which was last written when the copy was made | A gap and void tokens at every vouch. A gap would then say nothing |
| A majority that was given up serves out of reach | The other side has only crashed | No majority could serve while any node is out of reach |
| A revoked operator uses a fenced node that is cut off | The later epoch's nodes are destroyed, and never revoked that operator | Nobody could recover from that node with a token |
| Writes that only destroyed disks held | None is needed: the bytes are gone, and a gap says so | |
| A folder of 0.1.0 names no owner | The same bytes, written by this cluster | It already waits for an operator |
| Tokens that had expired work again once most clocks are set back | The clocks were ahead, and have been mended | A moment with wrong clocks would void every token, the operators' too |

A witness outside the cluster, such as a counter in the archive, could narrow the first three. To close them it would have to take part in every write, which makes it one more replica.

## Possible, and not done

| Case | What it would take |
| --- | --- |
| A change that followed a lost write by a causal token alone is not listed | Storing each change's token. That names a time and no version, so it would list nearly every change after the gap |
| A token that was issued while most clocks were ahead lasts that much longer | Refusing tokens that are dated ahead. They would work again when their time came, and an operator who had renewed then would be shut out until it did |
| A late node's foreign folder of 0.1.0, beside one peer with no history | [Probably closed](bugs/release-data-believed-once.md) by `accept-data`, but never run |
