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

One cluster of 24 nodes and 96 groups was aged in steps, on twelve cores of a busy virtual machine, with rollbacks of one change each. A figure is 30 s of jobs at 3,000 changes a second, less what the idle cluster uses.

| Finished rollbacks | 0 | 1 | 1,000 | 5,000 |
| --- | --- | --- | --- | --- |
| Packets for a change | 0.90; 0.88 | 0.92 | 1.00; 1.01 | 0.97; 0.96 |
| Bytes | 440; 443 | 461 | 464; 470 | 472; 472 |
| CPU, µs, which the other work on the machine moves too | 177; 145 | 179 | 226; 246 | 197; 238 |
| A node's live heap; its own resident memory with `GOGC=300`, MB | 15; 134 | | 25; 239 | 48; 352 |

So packets are 1.13 times as many with 1,000, where the aim was 1.2, and 1.08 times with 5,000, where the goal was 1.05. **CPU and memory did not reach 1.2.** Three quarters of the heap's growth was
Raft entries that are kept in memory, from making the rollbacks and from the jobs.
On three nodes, 1,000 rollbacks took a change from 24 and 15 µs to 41 and 36, yet all the rollbacks' code was 2.3 µs in a profile. We did not find the rest. A node's live heap went from 33 MB to 54, of which
9 were shared windows, kept for 30 s whether or not anything woke. The collector multiplies that, and resident memory went from 182 MB to 439.
For the first 10 to 30 s after a thousand rollbacks in a row, their first steps still cost 1.3 to 5 times the packets.

With 1,000, eleven late writes were marked after 1.9 s at the median and 3.3 s at most, in each of two runs. With 5,000 it was 2.7 and 9.6 s, while the disk was nearly full and saves waited for room.
A plan's `brings_back` tried each key on every past rollback, 16 µs with 1,000. It now looks them up by name, in 0.05.

## Wrong guesses

- The first plan was a round of the old reading, once for the cluster. By arithmetic its barriers and probes alone were half as many packets as the jobs'. A round now ends at a stamp that it took 300 ms before, which busy groups have passed.
- A rollback that had to read history by itself waited until no other was deciding. After 1,000 in a row they all caught up at once, at 12 packets a change for 15 s.
  We then had only those wait that were 15 s behind. But after 15 s with no write they all are, so [marks waited for as long as rollbacks kept starting](bugs/marks-wait-for-a-lull.md). Only large ones wait now.
- Sharing a round shares its failures. Rollbacks whose stored place was in an archive that was down failed every round. They now catch up by themselves.
- A simulation that wrote on a late write, at one delay after another, passed without the first rule above: a group names a rollback from its first saved row on, which nearly always hides the race. A unit test holds that rule.

## What is left

- A selector that goes on matching, such as an actor with no `to`, wakes its rollback for each window, only to count `after_cut`.
- A rollback of 100,000 keys or more still takes no step while others keep deciding.
- A new undo wakes every old rollback that has its keys.
