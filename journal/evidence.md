# Evidence

## Problem

Checksums show accidents. They say nothing about a replica that applied the wrong thing, or about someone who rewrites a file and its
checksums. The store already kept a hash chain for each group, but nothing compared it with anything.

## Who decides that a replica is wrong

A leader could collect the chains and condemn a follower, but the leader may be the one that is wrong, and an order to discard a history is
a dangerous message to have. So each replica asks, and condemns only itself, and only on a majority of the members, not of those that answer.
With one against one it logs and goes on, since stopping both would turn one bad disk into an outage. This was reasoned, not measured.

Marking the group damaged was not enough, for two reasons found by reading the repair. A damaged group goes on serving the reads that succeed,
and here they all do. And a copy skips segments whose size and CRC-32 match the peer's, which a forger can arrange. Hence "disowned": the router
refuses the replica, and its manifest is empty. The evidence is hard links, which take no time, so a diverged leader hands over at once.

## Naming the altered change

A chain's last hash says that something differs, but not what.

| Option | Size for a group of 100 million changes | Names |
| --- | --- | --- |
| A hash for each change | 3.2 GB | The change |
| The chain at each block | About 30 MB | About 100 changes |
| 64 spans | 6 KB | Up to 3 million changes |
| A Merkle tree's root | 32 bytes | Nothing, once every replica's tree is rebuilt |
| 64 spans, each with a count, a sum and a moment | Under 12 KB | The change, if it is alone in its span |

The sizes are arithmetic. Only the last was built: 94 KB for 12 groups and 260,053 changes. It is the syndrome of a code that corrects one error,
with versions as positions. More power sums would locate more changes in a span, at the price of finding a polynomial's roots. I left that out.

The sums add, so spans join without reading anything. That is what lets a checkpoint stay small and be extended. Their cost is that the first checkpoint reads all
history, where the kept chains would need one block. I kept that, because a cluster should not sign what it has not found on its disk. Backups, which read
everything anyway, sign the kept chains alone.

## Exports

If the caller sends a digest to be signed, the signature means nothing. The cluster could run the audit a second time, at twice the cost, or remember each
export, and lose it in a failover. Instead the SHA-256 state travels in the signed cursor. The digest is then the plain hash of the file, and `sha256sum`,
`jq` and `openssl` check a real export with the commands in docs/evidence.md.

## What failed

- The first test of the kept evidence searched the files for the forged value, and failed because blocks are compressed. It now compares them byte for byte with
  the forged segments.
- While a cluster grew under load, one `verify` in nine called two replicas unchecked. They had moved away during the call. It now reads a group's members again
  when it has finished with them, and 17 of 17 passed in a like run. `TestVerifyChecksEveryReplicaWhileOneMoves` holds that.

## An early measurement

The history is what `recant drill --duration 40s --groups 12` leaves: 260,053 changes on three nodes. All ran on one 32-core virtual machine that was
overloaded with other work, and each time is from one run.

| Command | Time |
| --- | --- |
| `checkpoint create`, which gave 94 KB | 1.2 s |
| `verify`, on 36 replicas | 1.1 s |
| `export create` of 10,000 rows | 0.8 s |
