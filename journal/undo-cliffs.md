# The cliffs of an undo at Harbor's size

The target is to undo 3 million changes among 2 billion records in 60 s, and better in 15. [The one run of that size](true-size.md#two-billion-records) took 1,475 s, and logged no steps.

## The problem

A model, and node processes with their rounds shrunk, showed these causes at `7aaba1c5`.

1. The choice between a search and windows compared CPU, and windows' turns were free. From about 330 nodes every plan read all history.
2. Rounds shrank as nodes were added, although relays make most copies.
3. A plan that was started late read everything since its cut in windows.
4. 8,193 declared scans in one group ended a search.
5. A new leader replayed every round while all waited. A new driver, a split, or four seconds without a majority began the search again.
6. The real pass crawled. One group that fills its share ends a window for all, and each group's reverts did so at a different moment.

On 72 machines the fifth was the worst. Some node lost its groups about every 7 s with no fault made, and a new leader took 5 to 15 s to repeat its share from a cold cache.

By arithmetic the roofline is about 3 s: 70 core-seconds, 9 MB into each node, and a dozen round trips. Thirty machines with cold disks need 9.

## How it was measured

**The model** runs the real driver against groups that only count: `RECANT_SLOW=1 go test ./internal/rollback/trace -run HarborsUndo -v -harbor`. Its seconds are the traces of the plan and the real pass together, without reverts or the list.
A call takes 90 ms, as [among 200 machines](true-size.md), and the driver's link carries 500 MB a second, which is an assumption. A tainted version takes 20 µs and a window's change 1.5, both fitted to node processes. It has no scans and no transactions.
The driver's own CPU is not in it. The slow tests hold 72 nodes to its bounds.

**Processes:** 72 nodes and 144 groups on 32 idle cores, with 2 million records, 5 million changes and 15,000 targets. [A patch](undo-cliffs-shrink.patch) gives such an undo the rounds and the choices of one 200 times its size, and adds 90 ms to each call.

## Results

The model, in seconds, `7aaba1c5` → now:

| Nodes; groups | Calm | A leader lost every 5 s | A node lost every 5 s | Driver lost | A split | Started 10 minutes late | Spread tenfold | Restless | Cold |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30; 60 | 16 → 11 | 33 → 14 | 50 → 20 | 22 → 15 | 24 → 12 | 102 → 16 | 1,126 → 51 | 74 → 31 | **112** |
| 72; 144 | 16 → 6.3 | 30 → 8.1 | 38 → 8.1 | 21 → 11 | 22 → 8.8 | 61 → 8.6 | 570 → 28 | 46 → 14 | 36 |
| 200; 1,024 | 34 → 6.3 | 596 → 8.4 | 597 → 10 | 39 → 11 | 39 → 8.5 | 54 → 11 | 259 → 35 | 836 → 12 | 28 |
| 1,000; 1,024 | 209 → 8.7 | 370 → 13 | 370 → 13 | 213 → 13 | 214 → 11 | 226 → 16 | 206 → 52 | 373 → 11 | 11 |

Restless has a handover every 2.5 s, and one group five times as slow in each call. Cold also has a node's groups move every 6 s, in place of that handover, to leaders that work ten times as slowly. The old driver was not run on it.
The column for spread is from before the last two changes to how groups rejoin, which a calm run does not reach.

Processes, old and new by turns, in seconds. Both histories were written by `7aaba1c5`, and the new build's was then finalized. On that one the two builds' lists were identical, with and without faults.

| | `7aaba1c5` | Now |
| --- | --- | --- |
| The plan | 13.5, 13.5, 13.6 | 2.5, 2.5, 2.4, with 13 turns in the search |
| The plan, its start and the list | Not ended after 100 s, in earlier runs | 4.3, in one run |
| The plan, with a node killed every 2 s | Not run | 2.6, in one run with two kills |
| The plan, with the driver killed | Not run | 3.9, in one run |
| Another job, with twice the taint: its plan; its start after 450,000 more changes | Not run | 3.8; 3.3, by a search. Its list was not compared |

**On 72 machines with 2 billion records the target is still missed.** These are single runs, on hosts that withheld cores, where some node lost its groups about every 7 s.

| | `7aaba1c5` | Now, with cold caches |
| --- | --- | --- |
| The plan, at 150,000 changes a second | 1,330 s | **90 s**: one search of 122 turns, which 33 groups rejoined. The data had grown, and it named 8.2 million versions |
| The real pass | 217 s | 17.9 s, of which 10.9 went on a search that gave up just before its end |
| The plan's list, of 1,056,446 rows | Checked by the drill | The same, byte for byte |

With almost no load a plan took 77 s. **A third had not ended after three minutes.** Its driver changed twice, and its search was then wrongly ended, [as below](#the-choices). That is fixed, and was not run again.
The model is too kind there: chains are far deeper than its own, a turn took about 0.7 s, and it priced the 77 s at 9. By arithmetic, most of the driver's 2 GB were the log, sent to each group that rejoined.

## What each change gains

These are the model's, in the order in which they were made.

| Change | Gain |
| --- | --- |
| Prices in time, rounds sized by the driver's own sends, and windows that grow while turns cost more than changes. Not measured apart | Calm: 16 → 13 on 30 nodes, 16 → 7.6 on 72, and 209 → 15 on 1,000 |
| A log of news in place of replayed rounds, and searches that are kept for a new driver | With those prices, a node lost every 5 s: 38 → 13 on 72 nodes, and 597 → 18 on 200. **On 30 it was 50 → 58** |
| Polls, so that no call waits half a second for a group that is catching up | That case on 30 nodes: 58 → 30 |
| A search may take twice what the known damage would, and not only half of what windows would | Started late: 36 → 19 on 400 nodes. It had given up just before its end |
| 24 bits of each hash, in place of 64 | Calm: 13 → 11 on 30 nodes, and 15 → 8.7 on 1,000. Spread tenfold on 1,000: 278 → 52 |
| After the first loss, new leaders stand in until the log is finished | Cold, on 72 nodes: 48 → 36 |
| A pass's own reverts and decisions do not fill a window | Not in the model. On processes the real pass took one window, where it had taken over 160 |

## The choices

**Lanes.** A group's requests are numbered within a step, and a node decodes each once for all its groups. So groups that begin together share a step and its requests, and any that rejoin get a new one, with the log merged into few requests.
That needs nothing new of a group, so it works before the finalize. A lane waits for all but a few of its groups, since each that falls behind needs its own copy of every request.

**One check covers every rejoin.** The groups close only if what they have named adds up to the log, by count and by a sum of hashes. A new leader that finds more or less, as after a recovery, ends the search.
We first struck repeats from a new leader's news only until it had caught up. That was wrong beside a kept search, whose groups name versions before the new log has their causes. The check caught it, so it cost time and no answer.
The run on 72 machines met the same mistake in what a lost leader is taken to have named. A sum that does not agree now ends a search only once every group's present leader is at rest. `TestLeadersThatFollowAKeptSearchAreNotTakenToFindOtherTaint` lost ten searches without that.

**Short hashes.** With no hash at all, a group would wait a turn for the driver to confirm each reader, which doubles a chain. So groups go ahead on 24 bits, and report what they relied on. The driver checks that once, and after a mistake searches again with whole hashes.
We expect under one mistake in ten searches of Harbor's size even if every tainted version shares its number with another. How often they do was not measured.

**Scans are joined on the driver.** The other way was to send every node the tainted keys and their periods, and have each group judge its own scans. That is about 100 MB to each node, against 150 MB once into the driver.
With few scans the groups still judge them, since one scan would otherwise bring in every period. `BenchmarkJoin` has a million scans and 4.7 million periods. It took 7.0 s on a busy machine, and 4.9 once scans and keys lay side by side in memory.
**That is the driver's work alone, on one core, so it about doubles a calm trace.** It has not run on processes at that size.

**Not built: calls that return group by group.** A call still waits for an election, about 1.5 s for each lost machine. Relays answer for a whole row at once, so most of the gain would need a change to them.

## What is next

Points 1, 4, 5 and 7 were [taken up since](search-without-barriers.md). The chains were not deep.

1. **The 90 s on 72 machines.** Fit the model to that run first: deep chains, and turns that wait for the slowest group. Then:
   - Find why healthy nodes lose their groups. Each loss costs a cold share and the whole log.
   - Log where a search's time goes: the first turn, the bulk, the chains and the close.
   - Do not give a search up while its news is dying down. The real pass's stopped at 8.17 million of 8.18.
   - Follow a chain within a node, or a group, without the driver.
2. **Transactions.** `BenchmarkUnits` took 6.2 s against 1.9 for single changes, and the aim is twice. At Harbor's size the driver is the limit three times over:
   - `BenchmarkHarborsUnits`, its sorting alone, took 7.8 s on a busy machine. Half is `Parts.Read`, and most is misses in maps.
   - It sends the groups their rows 2 MB at a time, and waits for each.
   - It takes every key through judging and a commit, in about 190 batches, six at a time.

   Only transactions that share a key need to be joined, and each group can find its own shared keys. The rest could be linked and driven by the group of their first key, which already decides their commit. Linking also shows no progress in the status.
3. **The list.** It took 28 s for a million rows on 72 machines, and the command line's CSV made 6,000 to 20,000 rows a second. The next eight pages are now fetched while the caller reads, rows are merged by a radix sort, and JSON skips an interface.
   On a busy machine, side by side, `BenchmarkList` went from 374, 450 and 661 thousand rows a second to 607, 445 and 916, and with JSON from 193, 263 and 282 to 300, 326 and 422. The three changes were not measured apart.
   Our first benchmark showed no gain, as it asked the nodes in turn and so never met a page that was held. Each page still loads the record and asks the driver, and pages under 1,000 rows are not read ahead.
4. **A cold share.** A new leader's 5 to 15 s is now paid about twice in a search, and not for each loss. Reading a group's blocks together would shorten it. Leaders do not stand in where there are scans.
5. **A late start repeats the plan's search.** The plan's spans have the tainted keys but not the versions. Keeping its log would leave one round.
6. **Lookups** are still judged by every group, and 8,193 in one end a search. The join could use several cores.
7. **A new driver** has the groups look for readers again. They could say which entries they have heard.
