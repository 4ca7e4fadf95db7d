# A search without barriers

On 72 machines with 2 billion records, [a plan took 90 s](where-time-goes.md#the-new-search-on-the-same-data), in 122 turns. The target is 60 s for the whole undo, and the roofline about 3.
The design below was made without those machines. [It later took 6 s there](undo-at-full-size.md).

## The problem

**We had taken the 122 turns for deep chains. That was wrong.** With no rejoin, a search had named 99.9% of its 8.2 million versions after 13 turns, when it had sent only two thirds of them. The turns were volume, and rejoins:

1. An entry holds 480,000 versions, so the log is 17 turns. Each waited for the slowest of 144 groups, which took six times as long as the median and was seldom the same.
2. Each new leader was sent the whole log by itself, in a dozen more turns. That was most of the 2 GB.
3. The driver sent 16 copies of everything: 780 MB, or 4 s of its link.
4. A new leader read its share from a cold disk one block at a time, for 5 to 15 s.

A deep chain would still have cost a whole turn for each hop.

## The design

- **Each group has a call of its own.** As soon as it answers, it is asked about all the entries that it lacks. A hop waits for one group, and a slow group hears more at once. The rule for closing is unchanged.
- **A large entry goes to each node once,** and requests only name it. A new leader's node has the log already. A group whose node lacks an entry says so, and is sent it.
- **The nodes pass entries on,** along a row and a column of the relays' square, another for each entry. The driver sends one copy, and no node more than about three.
- **Mentions stay encoded.** The driver merges the groups' runs, at 40 ns each, and a group decodes 65,536 at a time into one buffer.
- **A share's blocks are asked for together:** those of the targets and the readers 64 at a time, and the later changes of 256 keys in waves. Deciding does the same for keys that have changed.
- **A search past its allowance goes on** until it has found a quarter more. A pass also learns what its plan's search took, and the driver's link is priced as measured. So the start no longer begins a search where windows are quicker.

## Reading the log

A search's line, `a trace took a step`, has these. The moments are since it began.

| Field | Meaning |
| --- | --- |
| `half_of_shares_by`, `shares_by` | When half of the groups, and all, had searched their own shares |
| `bulk_by` | When a group last heard a large entry |
| `chains_by`, `closing_from` | When the log was first at rest, and when the first group was told to close. The rest is closing, saving, and new leaders' shares |
| `median_busy`, `most_busy`, `busiest_group` | The sum of a group's calls |
| `turns`, `entries`, `rejoined`, `lacked` | Requests to the mean group; the log's length; new leaders; times that a node had missed an entry |

Every 5 s, `a search goes on` names the groups that have heard least, as `group:request@entry`.

## The model

`RECANT_SLOW=1 go test ./internal/rollback/trace -run HarborsUndo -v -harbor` now runs the driver's calls side by side. Add `-tainted 2.73 -own 2.5` for the damage of that run, and `-chain 1000` for a chain.

| Constant | From |
| --- | --- |
| 20 µs for a version found, and 0.45 for one heard of | The median group at full size: 0.4 to 0.9 s for its share, and 1.63 s for 3.3 million |
| Work is log-normal, with a deviation of 0.7 | There, the median, the 90% and the last group took 1.6, 3.7 and 10.6 s |
| A cold share takes 10 times as long, with a deviation of 0.3, and cold rounds 3 times | 5 to 15 s, and 50 to 170 ms against 20 |
| 200 MB a second | A client's link |
| A call's delay: 3 ms, with a deviation of 1.1 | **Only its maximum was measured,** as 20 to 60 ms among 72 |
| 5 µs to close a version, and 1 ms for a request | **Guesses** |

The work's constants are the old code's, so **the model credits nothing to the streams or to reading blocks together.** Runs differ by about a third.
With that run's damage, and a node's groups handed to cold leaders every 5.5 s, the old driver's search took 93 s and sent 1.8 GB, against 89 and 2.0 on the machines. That was with a deviation of 0.7 for cold shares too.

The traces of the plan and the start together, on 72 nodes, in seconds. Each is one run, or two.

| | In lock-step | Own calls, and held entries | And passed on by the nodes |
| --- | --- | --- | --- |
| Calm | 22 | 11, 13 | 11 |
| A leader lost every 5 s | 31 | 14, 19 | 14 |
| A node lost every 5 s | 32 | 16, 24 | 15 |
| The driver lost | 26 | 17, 17 | 16 |
| A split | 22 | 13, 14 | 11 |
| Started ten minutes late | 38 | 19, 20 | 19 |
| A chain of 1,000 hops | 73 | 25 | 23 |
| A zone lost, to cold leaders, deviation 0.7 | 155 | 54, 68 | 48 |
| Cold handovers every 5.5 s, deviation 0.7 | 82 | 47, 77 | 72 |
| Calm, with 8.2 million versions | 37 | 22 | 21 |
| The driver's bytes, calm | 0.9 GB | 0.6 | 0.2 |

With a deviation of 0.3, the new driver took 35 and 37 s for the zone, and 37 and 39 for the handovers. With 8.2 million versions those were 51 and 57, and 78 and 90.
**So restless cold leaders are still the worst case,** as their shares are paid about twice in a row. Calm, 30 nodes took 21 s, 200 took 14, and 1,000 took 5.

## Processes

`scripts/time_undo.py` plans one undo under each kind of fault. These had 72 nodes and 144 groups on 16 cores **of a very busy machine**, with 2.5 million changes, 100,000 targets and a chain of 500 hops. They are single runs.
Release 0.4.0 wrote the history, and **every list was the one that it gave,** before and after the finalize. [A build for measuring](search-without-barriers-news.sh) adds 4.5 million versions to the log.
Here all the groups share the cores, so these show little of what slow machines cost.

| The plan, in seconds | In lock-step | Own calls, and held entries | And passed on by the nodes |
| --- | --- | --- | --- |
| Calm | 12.5 | 9.0 | 10.6 |
| Each node paused for an eighth of the time | 103, with a new driver | 13.8 | 15.6 |
| A zone paused for 10 s | **10.7**, with a new driver and no rejoin | 17.2 | 13.7 |
| A node killed every 5 s; the driver killed | | | 9.4; 9.1 |
| Nearly every group split at once | | | **26**: 276 rejoined, and 42 times a node lacked an entry |

The start, after 450,000 more changes, took 1.1 s. Without the added versions, the middle design took 5.1 s calm, 4.8 with a node killed, 4.4 with the driver killed, and 6.5 with a zone paused.

On 32 idle cores, old and new by turns, with the added versions and a chain of 100 hops. Each build wrote its own history, and its lists agreed with each other.

| The plan, in seconds | In lock-step | Now |
| --- | --- | --- |
| Calm | 5.1, 3.9, 3.8 | 3.0, 3.1, 3.0 |
| Each node paused for an eighth of the time | 25.5, 25.0, 24.2 | 6.3, 6.2, 4.7 |
| A zone paused for 10 s | 9.6, 5.8, 6.9 | **6.9, 6.6, 9.5**: no gain |
| The driver's MB, calm | 370 | 25 |

One group of true size, with 7 million changes, heard of 8 million versions in 0.37 s of CPU, where decoding them whole took 0.72. A cold page cache added 0.8 and 0.9 s to its search, where it had added 1.7 and 1.6.

## What failed, and what it costs

- **Entries that were addressed to groups.** During an election the router sent megabytes again and again, and calls to paused nodes held all its room. With a zone paused for 10 s, the bulk ended after 12.7. Addressed to nodes, it ended after 7.7.
- **An entry for every answer.** The model made 1,553, and called each group 529 times. Entries now wait for a quarter of the longest work under way, up to 200 ms: 128 entries.
  Applied to hops too, that made a chain among stuttering nodes take 37 ms a hop, so after a small entry the first half second does not count.
- **Before the finalize each group gets its own copy of the news,** as lanes are gone. A search is then dearer, and gives way to windows sooner: the plan above, without the added versions, took 9.3 s against 5.8 in 0.4.0. Keeping lanes only for an upgrade was not worth their code.
- **Every hop is still a call to every group,** since nobody knows who read a version. Among 144 groups the driver allows 6 ms for that.

## Not built

| Idea | Why not |
| --- | --- |
| A start that reuses its plan's search | Every node must still hear of every version, and every tainted key's head must be looked up, which was 0.4 s of a share's 0.5. It would save little but the depth of chains. A late start costs one more search |
| A new driver that keeps the log | The groups keep their searches. The driver's own group has a new leader too, which needs its share and the whole log. Telling the others again goes on beside that |
| Following a chain within a group | One hop in 144 stays there, unless the keys share a partition |
| A stand-in that searches its share in slices, between hops | This is the next gain: it would pay cold shares once, and not twice |

**The reverts' 16 s are mostly by design.** Beside waiting batches a node of four cores [decides 8,000 keys a second](yielding.md), which is 5 s for its share, as the median group took. The last had 2.7 of its cores withheld.
