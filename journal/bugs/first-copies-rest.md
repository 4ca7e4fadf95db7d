# An emptied node rests while its groups are short of a vote

Two causes are fixed. It has not run at full size again, so the 60 s are not shown.

- **Found by:** [The undo at full size](../undo-at-full-size.md#the-old-questions). Six groups of 14.5 million records voted in pairs, after 46 to 163 s.
- **Cause:** A copy's rows are written as one table, which was paced like a compaction: four parts of rest for one of work. Here a row took 2.3 µs, which makes 33 s for a pair of those groups. The receiver's work on it was 0.3 µs, and the sender's 0.4.
  Each group that voted also listed all its heads for healing, which took a quarter of the receiver's time, though its requests then waited for the other copies.
- **Fix:** If a group is short of a vote, its table takes no rests, and only lets other work go first between bursts. A copy for a mere move keeps them. Healing begins once no first copy is on its way.
- **Not tried:** More than two copies at once. The senders' budget is unchanged.
- **Not explained:** At full size each group was whole when it voted, and the node received all of its 13 GiB first. So those copies seem to have brought all history, which [they should leave out](../healing.md). In every run here, replicas voted before they were whole.
- **Test:** `store.TestOnlyAnUrgentCopyIsWrittenWithNoRests`. None covers the second cause.

Three nodes had five cores, data in memory, and a checked drill of 2,000 or 3,000 changes a second. One was emptied again and again, with the builds in turn. The machine's load was 70 to 120 on 32 cores. No answer was wrong.

| | Before | No rests | And healing later |
| --- | --- | --- | --- |
| 4 million records: all vote after, s | 7.9; 6.8; 5.0; 7.3; 7.6 | 3.6; 4.1; 4.4; 4.8 | 3.3; 3.5; 3.7; 3.4 |
| Saves' p99 in the worst second from the third on, ms | 28; 27; 25; 28; 23 | 25; 37; 75; 35 | 30; 22; 37; 18 |
| 3 million, seven runs each: all vote after, s | 4.0 to 5.9 | | 2.0 to 3.6 |
| The same p99: median; worst | 26; 59 | | 25; 62 |
| That p99 in the node's first seconds: median; worst | 144; 214 | | **188; 214** |

With one core for the receiver or for each sender, and 6 million records, the first change showed no clear gain: 4.8 to 14 s before, and 5.8 to 9.5 after.

The first seconds were worse after the change in most runs. But the slow calls that were logged fell in the first 250 ms, when leaders step down for the new disk, and before the first shards' copy had arrived. They waited for a leader.
