# Upgrades, and ranges that can split

## The problem

Raising the store's format and restarting one node, as the manual said, ended the other two: the new leader's fragments reached followers that could not
apply them, and a failed apply stops a node. With two nearby builds mixed, a plan hung for eight minutes, as one side ignored a field that the other relied on.
Five files had a format number of their own, and nothing compared any of them before it was too late.

## Decisions

All were reasoned, then tested on real builds. None has a cost in speed that was worth timing, but for the strict decoding, which is off the main job's path.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How many version numbers | One for each format; one for all | One. An operator finalizes once, and no test could cover the products of five |
| Where peers compare them | The first heartbeat; a call; ALPN | ALPN. Each side offers a name for each format from the active one up, so TLS refuses an unfit peer before either reads a frame. Release 0.1.0 refuses ours in the same way, which is how a new node recognises it |
| When a group changes format | When the node hears of the finalize; at an entry | At the first entry in the new format. Nodes hear at different times, and replicas must agree. Fragments already began with a format byte, so no new kind of entry was needed |
| Unknown fields | Patch the generated decoders; look for kept unknown bytes by reflection; walk the encoding first | The walk, which the public API already had. Generated decoders are shared with clients, which must stay lenient |
| A made-up next release | Options that tests set; a linker flag | The flag. The test then runs real programs, and the product has no option for it |

## The step from format 1

A new node that finds an old folder only answers greetings, and writes nothing.

- Greetings must all come in **one round**. With a set that only grows, n2 could be tried and put back, then n3, and n1 would upgrade alone.
- A greeting from a node that **has upgraded** is enough, as that node heard from all. Otherwise a node that was absent could never join a cluster that has since lost another for good,
  and the operator would have to name the absent on each of 1,000 machines.
- A node whose layout is older than a peer's lets that peer go first, as it may not know every member.
- A node that still answers in format 1 cannot be named as absent. It is serving.

The step is one small file. The test stops the first node before each of its disk operations, some sixty, until the cluster is whole.

**What went wrong.** The test with the real old build found that a node which does not know the time hands out a causal token of a second or two after 1970. The new rule against ambiguous times then refused it.

## Ranges

A group's range could change with an epoch, or a split could end the group. With the first, a fan-out that is planned from one layout and sent under the next names a range that its planner never saw, so every
caller would have to carry ranges and not numbers. With the second, the number is the range, and a stale plan fails. So ranges are explicit and never change, a layout is checked to have each shard once, and a routed call carries
the range for the receiver to check.
