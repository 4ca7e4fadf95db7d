# Reads of many keys that agree

## The problem

`GetMany` sent each key to its leader and read each linearizably. Two linearizable reads at different instants can show an effect without its cause:
A commits after its group was read, B reads A and commits before its own group is read. With no fault that was 6 of 1,716 reads. A test with a ring of
eight keys showed it within two seconds, for a batch of several requests and for one gRPC `Get`. The jobs make 1.4 such reads for each change, so the cure must be nearly free.

## Options

None but the last was built; the costs of the others are reasoned.

| Option | Cost | Why not |
| --- | --- | --- |
| Always take a snapshot (`Read`) | A round for the cut, a barrier, and every value through a second node | Doubles the bytes that nodes move |
| Read at the lowest stamp among the groups | Only the few newer keys are read again | That moment can be before a write that was acknowledged, so the read is stale |
| Trust records that are older than the call, by clocks | Nothing | It would rest a promise on a clock. A frozen client measures too short a call |
| Read twice, and fall back to a snapshot if anything changed | No barrier | Under overload the window grows, so most calls pay for all three |
| **Say how far each answer is complete, and ask again only if a record is newer** | 8 bytes and a receipt for each reply | Chosen |

Versions rise along each log, so a group that had applied stamp W before it read has missed nothing at or below W. If the newest record V is at or below every W, the
answer is exactly the state at V. Otherwise the reader asks again for the state at one later moment, and sends the versions that it has. An unchanged key costs a look-up of its head, and no value.
The second round ends the matter, however hot the keys, as it reads one fixed moment.

## What it needed

The past takes the role `auditor`, and the second round reads the past. Letting readers ask for any recent moment would have shown them values that were replaced before they had a token.
Sealing W was wrong too: a quiet group's W is old, and would open other groups' past. So each reply has a sealed **receipt** of the node's time, good for moments in the ten minutes after it.

A quiet cluster pays most: a read just after a write usually finds another group's stamp lower, and its second round needs a barrier there.

## What it cost

We guessed that it would be nearly free. At 60,000 changes a second on `standard`, [three alternate runs each](starting-point.md) with and without the second round:

| Medians | Without | With |
| --- | --- | --- |
| CPU for a change, µs | 81.0 | 83.0, within the spread |
| Staff saves, p99, ms | 14.1 | 17.2 |
| A job's chunk, p99, ms | 133 | 678 |

So the guess was wrong about the tail. That second round asked every group, at the client's token, and waited again among the batches, where it could also be refused.

## A cheaper second round

- It asks only for the keys that are not complete up to its moment. On a node that is the newest record's version. A client must also stay within its receipt, so it takes the earliest reply's, and that reply's token if that is later.
- It compares heads with no turn among the batches, for up to 512 keys of a group, and waits for one only if over 16 have changed.
- It goes to the leader, which has just read those heads, with no hedging.
- The client and `records.reconcile` share `recantpb.Reading`.

Two pairs ran side by side on three cores each, on a machine at a load of 100. The commit (4280c9c) also brought [witnesses](witnesses.md), which `standard`'s one busy client hardly uses.

| | At the peak: before | After | 20,000 offered: before | After |
| --- | --- | --- | --- | --- |
| Changes a second | 17,087 | 18,307 | 14,625 | 16,809 |
| Servers' µs a change | 165 | 149 | 193 | 170 |
| A job's chunk, p99, ms | 1,172 | 990 | 3,139 | 2,870 |
| Staff saves, p99, ms | 33 | 41 | 64 | 56 |

Both were past capacity, so they do not show whether the tail below it has returned to 133 ms. How often a second round happens has still not been counted.

Nodes of release 0.1.0 refuse the field `grouping`, so every read by this client failed there. A stream's header now names the protocol, and without it the client sends only the old fields, and makes no second round.
