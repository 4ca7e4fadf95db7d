# Marks from the plan on

## The problem

Once a bad job had been suspended and planned, 14,414 records were wrong and none was marked, so clerks went on building on them. Marks came only when the undo had ended.

## Where the marks come from

A plan's conflict index already has every tainted key, so nothing new is stored for a key. It is one more source for [each replica's marks](kept-marks.md), in which a key counts whether or not it is listed.
The question was what happens between the start and the end.

| Option | Verdict |
| --- | --- |
| Go on following the plan's trace beside the real one | Two traces at the worst time, and a revert's mark lingers for a step. Not built |
| Have the real pass take the marks over at its start | Its first save has to copy the plan's whole index, and the marks would flicker unless the two were swapped at one moment. Not built |
| **Freeze the plan's marks, take each off by the row of its revert, and let the real pass add the rest** | Chosen. That row commits with the revert, so every replica follows it with no new message. The real pass is saved as it goes, but only for such a rollback |

A checker saw gets show a revert with the mark, up to 0.1 s after it on overloaded cores, as applying never waits for that feed. Gets could look each marked record up, but snapshots and scans ask for values and marks apart. The manual now says "just after".

Frozen marks missed other rollbacks' reverts, so [the real pass's rows now move them too](bugs/paused-plan-keeps-stale-marks.md).

A replica's feed takes a plan's rows only while that plan marks, so other undos queue nothing more. The end is a row that is never taken back, so a late order to begin cannot undo it.

A waiting plan's driver moves its trace every half second, by itself. The shared watcher would be cheaper, but it comes only every 1 to 3 s and knows only real passes. So a plan that is forgotten costs a reading of all new changes until it is cancelled.

Plans share the room of all marks. Past half of it, followers give theirs up, and a new leader looks marks up until it has read them back. So it does for the keys that do not fit at all,
and a record that is edited over 256 times just after its resolve then stays marked until the trace has caught up.

A plan with a million targets was ready after 6.5 and 9.7 s with marks, and 4.4 and 14.6 s without, on three cores of a very busy machine. In the one run that timed it, six sampled keys had their marks within 0.25 s more.

`BenchmarkMarksOnProcesses` with 3 million targets, on three nodes and 16 cores of a very busy machine, took 9.7, 5.5 and 5.0 s until a thousand sampled keys had their marks.

## `if_clean`

| Option | Verdict |
| --- | --- |
| The leader checks its own key, and read sets say the rest | No further round. But a clerk who read a rate just before the plan would pass, which is the commonest case. And finding a mark may wait for a feed or the disk, which must not happen under the write lock |
| **The called node asks the keys' leaders, and read sets add what was marked when it was read** | Chosen. It costs such a write one more read. The refusal travels as a finding, so the leader makes it the outcome, or answers a repeat as before |

A read set says so by a longer spelling of one length, which every release reads as the same number. So old clients still decode a page's range.

A wrong guess: that a transaction's reads in the Go client pass through the editor's. They have their own path, and a test found a marked read that it had not noted.
