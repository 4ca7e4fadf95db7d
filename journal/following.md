# Finished rollbacks sleep

## The problem

A write may declare a read of any old version, so a finished rollback is followed for ever. Each took two calls to every group for every window, and each
node had all new changes read for it. On 24 nodes with 96 groups, 50 rollbacks of one change each made a job's change cost 5.6 times the packets. Each scrape of the metrics also listed
every rollback, at two calls for each.

The floor is to read each change once, at about 0.4 µs, and to send each declared read to its key's group once, however many rollbacks there are.

## The options

| Design | Result |
| --- | --- |
| File each declared read with its key's group, as stored rows | Only reasoned about. It is a second replicated write for 30% of changes, even in a cluster with no rollback. [An index in the reader's own group](tracing.md#the-sweep-against-an-index-of-readers) already cost 3.5 µs a change |
| One call for all of a node's rollbacks | Only reasoned about. It mends the packets, and leaves a step and a part in memory for each rollback in each group |
| A Bloom filter of each rollback's keys | Only reasoned about. A change would probe each filter. And a key that is in one is usually no news: people go on editing reverted records |
| Groups advance all their parts together, with no driver | Only reasoned about. A hit would cost no calls of its own, but a part would have two masters |
| **One watcher has each window read and checked. A rollback takes a step only if the check names it** | Built. It stores nothing new, so rollbacks of format 2 gain it at `finalize`, and splits and recoveries have nothing to repair |

A group's check is one look-up for each change and each read, in sorted runs of all rollbacks' keys. An entry has 24 bytes, and says what would matter to that key now.
A selector that may match is found by hashes of actors, runs and keys.

## Why a check can be trusted

- It covers only the spans that were saved when it ran. So a rollback sleeps through a window only if its node asked for it after that rollback's last new span. The checkpoint's
  unused "newest flagged change" became "newest span" for that. An edit of a key that is flagged already therefore commits nothing any more.
- A deposed leader may lack its successor's spans. A probe for each group would cost about as many packets as the rest of a round. Instead the request carries a stamp from after the
  saves, and a leader answers only if its term outlasts that stamp.
- A group names every rollback that it has not read: one that changed lately and is large, or that found no room. Those cost what they did before.
- A group can be ahead of its driver. So any change at or below a key's newest span counts as a hit.

## Measured

Each figure is one run of 15 s: 24 nodes and 96 groups on six cores of a busy virtual machine, with jobs at 3,000 changes a second, less what the idle cluster sends.
A job's change took 0.88 packets with no rollback, and 0.99 and 1.02 with 1,000. Eleven late writes were marked after 1.9 s at the median, and 3.3 s at most.

## Wrong guesses

- The first plan was a round of the old reading, once for the cluster. By arithmetic its barriers and probes alone were half as many packets as the jobs'. A round now ends at a stamp that it took 300 ms before, which busy groups have passed.
- A rollback that had just ended waited for a lull before its first step. After 1,000 in a row they all caught up at once, at 12 packets a change for 15 s. Only those that are far behind wait now, and it was 1.1.
- A simulation that wrote on a late write, at one delay after another, passed without the first rule above: a group names a rollback from its first saved row on, which nearly always hides the race. A unit test holds that rule.

## What is left

- A selector that goes on matching, such as an actor with no `to`, wakes its rollback for each window, only to count `after_cut`.
- A new undo wakes every old rollback that has its keys.
