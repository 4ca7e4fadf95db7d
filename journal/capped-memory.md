# The bad day and the limits, on nodes with capped memory

`internal/verify/capped` runs three real nodes. Each dies past 3 GiB, and has a cache of 256 MiB.

## The bad day

A job rewrites indexed records, four to a transaction. A clerk then edits some, and 1,000 reports declare lookups. Eight people save throughout, and one of them declares a lookup each time.

```sh
RECANT_SLOW=1 go test ./internal/verify/capped -v -timeout 0 -run BadDay -changes 3000000   # or -changes 5200000 -edit-every 200
```

Each column is one run. Nodes and client shared four cores with other work, on a machine with two to four tasks for each core. So the times are no measure of speed.

| | 3 million changes | 5.2 million |
| --- | --- | --- |
| [Linking](bugs/linking-holds-every-key.md) | In memory | In parts |
| Units found, by second | 51 | 71 |
| Complete, s | 386 | 1,217 |
| Conflicts, all exactly as made | 150,500 | 26,500 |
| Their list; filtered by `mergeable`, s | 4; 265 | 4; 96 |
| Saves during the undo, of which none failed | 94,459 | 274,195 |
| Their p99; the slowest, ms | 58; 435 | 70; 460 |
| The largest node's peak, GB | 1.5 | 1.4 |

Nothing broke. Two things are slow, and neither was profiled or changed:

- In the first run, the trace went on for half the time after the last revert. By reading, each window with a lookup visits every tainted key under its prefix.
- `mergeable` takes 2 to 4 ms for each linked conflict.

## The limits

`capped.TestLimitSeeds` has up to 40 callers at once combine the limits, and then undoes, resolves, reads and backs up what was accepted. Seeds 1 to 3 passed. With 64 indexes and the longest keys, a node reached 1.7 GB.
`upgrade.TestOversizedHistoryIsReadTracedAndBackedUp` has 0.3.0 write two transactions of 72 MB, and one with 85,000 declared lookups. Capped nodes then audit, follow, export, trace and back them up, before and after the finalize.

## Could the old limits be kept?

Release 0.3.0 had no bound on any of these three. The failures are those on each bug's page, and were not run again.

| Now | What 0.3.0 allowed | Why no node can keep that |
| --- | --- | --- |
| [64 MiB of a unit's rows in indexes](bugs/indexed-unit-overflows-peer-message.md) | 1,000 keys of 1 KiB, with three rows in each of 64 indexes: about 200 MB | In a partition they are one log entry, and peers take 128 MiB. At 150 MB the group lost every leader |
| [Pages divide a transaction past 32 MiB](bugs/undone-undo-is-too-large-to-audit.md) | Whole pages, of a transaction of up to 1 GiB | The Go client accepts 64 MiB, so at 81 MB `recant audit` always failed. Such history is already written |
| [12 MiB of a unit's values](bugs/undone-unit-blocks-history.md) | 1,000 replaced values of 1 MiB | Its page would have to be divided. Sent whole, 900 MB killed a node of 3 GiB |

That shows that each needs a bound, and not that these are the highest possible. They leave about half of a message spare, so 0.3.0 could undo some units whole that now need `split_large_units`.

## An undo under too many single calls

`recant drill --profile desk --interface grpc --rate 8000 --duration 20s --records 100000` ran once on those four cores, with no cap. The cluster carried 1,141 of the 7,939 changes offered a second, and the median save took 2.1 s.
The undo of 30,000 changes took 6.2 s, the drill finished, and every answer was right. So the [undo that did not end](runs-other-measures.md#single-calls) did not show at this size. Nothing was changed for it, and its cause is still unknown.

## An undo whose taint spreads

`recant drill --profile long --records 700000 --history 700000 --bad-changes 50000 --spread 10 --rate 10000 --duration 20s` ran once there too. Its 550,000 keys took 7.3 s, no work was dropped, and every answer was right.
That is a fortieth of [the undo that starved other work](bugs/last-reserves-get-nothing.md), and memory was not measured. So it does not show that one to be fixed.
