# Finding a slow call, and a busy writer

**The problem.** A caller who saw one slow or failed call had only histograms to go by, and on-call had no quick way to see a bad job. Whatever mends that may cost under 1% of the main job.

## The request's ID and its waits

| Option | Verdict |
| --- | --- |
| OpenTelemetry spans, with an exporter | Only reasoned about. A span for each hop would cost several microseconds, sampling would drop the one slow call, and it needs a collector |
| Send the ID to other nodes, and let each log its own share | Only reasoned about. Batches merge many callers' work, so a leader's wait belongs to no one request |
| The node that was called notes each wait of 10 ms or more, and logs once at the end | Built |

A note names the method and the node, a pause for want of a leader, a lock, or a fetch of old history. It is made only once the wait has proved long, so a quick call formats nothing.
It does not say why the other node was slow. That node's metrics do.

An ID, a trail and one look at the clock took 0.5 µs on a busy machine (`BenchmarkAQuickRequest`). So 25,000 calls a second would take 0.2% of six cores. It was not timed end to end, where runs differ by more.

Only the messages of `unavailable` and `outcome_unknown` are logged, as the others may quote the request. Each call and code has its own allowance of lines, so a flood of one kind hides no other.

## `cluster top`

Counters by actor and run on the write path would cost each change a map's lookup, would need a bound on names, and would be lost with their leader.
History already has both names, and [a summary](audit-summaries.md) counts them. So the command is a summary by actor, and one by run for each of the ten busiest. Writes pay nothing for it.
The price is that it needs every shard, and the role `auditor`.
