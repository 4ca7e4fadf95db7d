# Tracing what was built on a bad value

This page is about the sweep. [A search](search-for-taint.md) took its place where damage is sparse, and then [the groups took over](groups-trace.md). It is now the tests' oracle.

## The problem

The conflict list must be exact, transitive across shards, pageable at a fixed moment, and must take
in writes that come after the rollback. The write path must not pay for it.

## One merged sweep

Three options:

- An index of readers for each version, walked hop by hop. It was built later, and is compared below.
- Each group sweeps its own history and they exchange new taint. A chain then costs a round for each
  hop. This was only reasoned about.
- One sweep merges all groups in version order. Every read is below its reader, so each change is
  settled when it is met.

We chose the last. It is bound to one core, and its cost follows the history since the first target.

## The sweep against an index of readers

Commit c412bdb has the index (`internal/rollback/readers`) and the comparison; a later commit removed
them. It is the cheaper variant: a declared read adds a row in the reader's own group, in the same
fragment, and every group is asked about each new run of tainted versions. Delivering reads to the
group of the key that was read would cost a second replicated write, and was not built. The search
ends with the history of the keys that taint reached, and the sweep's own state machine turns that
into spans. The two designs gave identical spans on 60 random histories and in every case below.

```sh
git checkout c412bdb
GOMAXPROCS=6 go test ./internal/rollback -run '^$' -bench Designs -benchtime 1x -count 3
```

Both run on one real store with 12 groups, with no Raft, network or budget, and keep their spans in
memory. Traffic edits a million policies at random, with small values, and 30% of changes declare a
read. Each cell is the range of three runs. The load average was 50 to 110 on 32 cores, so CPU time
says more than wall time.

| Each change, on one replica that also leads | Sweep | Index |
| --- | --- | --- |
| CPU, with checkpoints, compaction and making the traffic up | 16.8 to 17.6 µs | 20.4 to 20.9 µs |
| Raft log | 83 bytes | 100 bytes |
| Disk | 34 bytes | 40 to 47 bytes |

| Trace | Derived keys | Sweep, CPU s | Index, CPU s | Sweep, wall s | Index, wall s | Index, rounds |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 targets in a window of 200,000 changes, found after as many again | 5,572 | 0.20 to 0.22 | 0.24 to 0.30 | 0.10 to 0.12 | 0.08 to 0.11 | 4 |
| A chain of 1,000 hops among 2.4 million changes | 1,000 | 2.1 to 2.4 | 0.29 to 0.31 | 0.8 to 1.2 | 0.29 to 0.38 | 1,002 |
| Taint reaches a rate table, which 2 million changes read | 2,000,001 | 5.0 to 6.7 | 43 to 49 | 2.4 to 3.1 | 12 to 13 | 4 |
| The first job, found after 50 windows | 83,733 | 7.5 to 10.2 | 16 to 18 | 9.8 to 15 | 12 to 18 | 10 |
| A job as large and as late, on keys that nobody has touched since | 0 | 8.3 to 9.0 | 0.10 to 0.21 | 4.2 to 5.8 | 0.09 to 0.12 | 2 |

The sweep stays. The index wins where the damage is small and the history long, by 40 to 90 times at
best. But it adds about 3.5 µs to every change for ever, and the sweep pays about 0.85 µs for a change
only when a rollback passes over it. The index also loses the two cases where the damage grows, because
it reads each affected change at random, and the sweep reads them in order. We had expected it to win
any late job; it does only if later work leaves the damaged keys alone.

The set-up flatters the index. Its rounds cost nothing here, where a cluster would pay a round trip and a
wait for the budget for each of the chain's 1,002. It holds all that it finds in memory, cannot resume
after a crash, and does not count `after_cut`. In its favour, it had much less tuning than the sweep.

Our first run traced every case as of a past moment in the finished store. That made the index walk
back from later heads, and cost it 5 to 6 CPU seconds in the first case. Each case now runs when its
history ends. The random test first failed on histories in which a rollback resolved a key that it had
never met. No cluster can write those, and the generator no longer does.

## Spans as the only stored form

A key's state is nine bits, and only changes of state are stored. A revert's span records where the
line goes on, so the line, `because`, the flagged ranges and the `before` version all come from the
spans with no walk through history.

The plan was to save spans and the watermark atomically. That limits a save to one log entry, so a
key's target and its revert would land in separate rows. But spans depend on history alone. Naming a
row by its key, first version and length makes its content fixed, so saves need neither atomicity
nor a fence, and can wait until the pass ends. The model test drops half of a failed save's rows and
restarts the sweep to check this.

## Packs

One row for each key made saving dearer than sweeping: in a standard drill's three rollbacks, the
driver spent 3.6 s sweeping and 5.6 s sorting, encoding and proposing rows, before any replica applied
them. A save of 16,384 spans or more is now a *pack*, a few hundred keys to a row, and readers merge
the packs with the loose rows. A pack is named by the history that it covers, so it still needs no
fence. The sort is by radix, on eight bytes of the key at a time.

A look-up now seeks in every pack, and the first version did that through coroutines. The fifth rollback
of a drill then took 23 s against 3.3 s for the third: its backlog had been saved halfway, and every
revert of a revert read its key's spans back. The slot now keeps the previous state too, and cursors
fetch in growing batches. The fifth then took 2.1 s against 1.9, on a quieter machine, and the ninth 3.8.

## Memory

The plan was a set of fingerprints plus a bounded cache of whole states. In the drill taint spreads
to a large share of all keys, so we expected such a cache to miss on most events, at a row read each.
Instead each key has a 56-byte slot with three states and four versions. Rows are read only for
a stale read or a revert into the middle of a key's spans. Past 5 million keys the slots give way to
a Bloom filter.

`BenchmarkSweep` (3.6 million changes, 300,000 targets), on a shared machine:

| Version | Changes a second |
| --- | --- |
| A Go map into a slice of slots; plain `append` for the backlog | 1.4 to 1.5 million |
| Open addressing behind one-byte tags; a backlog that doubles | 4.1 million; 2.6 at a load average of 65 |

In the first, half the time was cache misses in the look-up and a quarter was copying slices. The aim
of 5 million was not reached.

Doubling that table touched about five times the memory that its slots needed, and on our virtual machines the first
touch of a page can take 18 µs. Slots now lie in pages that never move, behind an index of five bytes an entry. The
benchmark allocates 59 MB against 97. It first ran slower, 3.4 to 3.6 million changes a second against 3.8 to 4.5, because a key
now costs two cache misses. With both loaded ahead, it is level: 4.0 to 4.1 against 3.7 to 4.0, on a busy machine.

Growing the table and sorting a backlog also ran outside the budget, for as long as they took. Both now take their steps.

Varints are a quarter of the sweep and a third of a pull. Decoding one from a whole word, with no loop, gained nothing
that showed through the noise, and was dropped. Nor did a fixed width for the version that an event follows. A short cut for
fields of under 128 bytes took about an eighth off a scan of change records, run side by side, and stayed.

## The driver's budget was the bottleneck

The first standard drill, at 40,000 changes a second on saturated cores, took 15, 13 and 42 s for its
three rollbacks. The third swept the longest history. Events came from any replica, which on three
nodes is always the driver's own, so one node's budget (0.2 cores at its floor) paid for all the
decoding as well as the sweep. That cause is inferred from profiled costs. Leaders now serve the
events. We have no before-and-after pair on equal terms: a smaller drill afterwards (120,000 targets
at 30,000 changes a second) took 5.7, 3.4 and 7.8 s.

Its profile showed a quarter of the sweep reading rows back, which we put down to undoing an undo
bringing targets back. The slot now also keeps the state at the key's first span. The effect of that
was not measured.

The driver was still the bottleneck later. In one drill's third undo the groups had decided after 5 s, and the sweep went on alone
for 5 more: its node had 3 s of work to do on a floor of a quarter of a core. The sweep now has a class of its own in the budget.

## Following

Dozens of complete rollbacks, each sweeping all new traffic, would cost about a core by our
estimate. Sharing one feed among them was considered. We capped the cost instead: one step at a time
on a node, then a rest 19 times as long. Following may lag, which costs only the time of the next
reader. It moves only when some group has a change to a record, because barriers and its own saves
raise stamps and would keep it going for ever. It also waits while the node is deciding keys, since its
steps would share the budget with a rollback that somebody is waiting for. That gain was not measured alone.

## A wrong guess

We first took "after the oldest target" to mean only a target on the line. That left a conflict
`resolved` when other rollbacks had removed its targets and somebody had edited it since. The API's
independent model read it more literally, and the `trailing` bit now follows that reading.

## The repeated undo

The drill's last undo was its first gate to fail. A profile of five undos, on half the standard sizes, gave this for all three nodes. Applying the reverts comes on top.

| | CPU s |
| --- | --- |
| Deciding 683,000 keys: 1.4 judging, 1.4 under the lock, 1.2 finding targets | 4.0 |
| Pulling about 4.4 million events | 1.9 |
| Sweeping them | 1.6 |
| Saving spans; filing dockets; listing | 0.5; 0.6; 0.4 |

That is 8% of the servers' CPU, and too little to explain the time. So we timed the budget on the driver's node, on a quiet machine at 85,000 changes a
second. A node of two cores runs one background slice at a time, and a slice keeps its slot while it gives way to other threads. **That slot was held for 85 to 95% of
each undo**, for half as much work. The node's deciding, its groups' pulls and the sweep all queued for it.

### Less for the one node to do

| Design | Result |
| --- | --- |
| Hash each key once, and load the slots of all its reads ahead | Nothing that showed through the noise: merging, decoding, hashing and taking were a quarter each. Kept, as the sieve's events need it |
| Groups drop edits that declare no read, on keys with no target | Only reasoned about. Such an edit changes no state, and they are 60% of the drill. But the sweep could then not tell which versions exist, and each group would keep a filter for each rollback |
| The driver sends the groups its keys, and they filter | Only reasoned about. A key that is tainted in the middle of a batch makes all the batches wrong, so a chain costs a round for each hop |
| Rollbacks that follow share one feed | Not built. Following stops while a rollback decides, and is capped at a twentieth of the time |
| **A sieve**: groups add a 32-bit hash of each key and read. For each window, the driver adds to its keys any that reads one of them, until none is added, and merges only those keys' events | Built. It ignores versions, so it lets too much through and never too little. The groups keep nothing, and a window with a long chain is merged whole |

| `BenchmarkSweep`, million changes a second, on busy cores | Before | The sieve | ...with no branch in it |
| --- | --- | --- | --- |
| The drill's shape | 3.3 | 4.6; 5.8 | 6.9 |
| 10,000 targets under 50 times their history | 6.4 | 34; 35 | 28 |

The first two columns' first figures ran one after the other, and the last two side by side. The branchless one stayed, as a real drill's profile had
40% of the sweep in the first one's filter, where caches are cold after each slice.

Three more changes went in. Each pull had decoded up to 256 KB of decisions, whether or not its batch reached them, and even below the cut, where there are none. The driver's
own groups now serve their events from a follower, and all pulls run in the trace's class, whose floor the other nodes had left unused. A save encodes its next part while the last commits.

### On the drill

Single runs of `standard` at 85,000 a second on a quiet host, in the order shown, with the timing built in. The second column has the sieve and
[four chunks in flight](rollback-driving.md#chunks-in-flight), but pulls were still on the leaders.

| | Before | After | Before | After, with a second slot for the sweep |
| --- | --- | --- | --- | --- |
| First undo, s: until `complete`; with its list | 5.5; 7.1 | 3.4; 4.3 | 4.8; 6.2 | 3.4 |
| Third | 11.6; 13.7 | 7.6; 8.7 | 7.8; 9.0 | 4.7 |
| Fifth | | | | 10.5 |
| The driver's trace in the third, s of slices | 3.1 | 2.0 | 2.3 | 1.6 |
| Staff p99, ms | 32.6 | 21.5 | 24.7 | |

The first run was on cold memory. The last ran out of time before its report, so what the second slot costs the staff is not known, and it was left out.
It also shows the trap in this gate: quicker undos need five to fill a quarter of the run, and the fifth traces four times the first's history.
