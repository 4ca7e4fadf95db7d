# A replay writes only open conflicts

## The problem

Testers (models) showed 34 bugs in the replay of release 0.5.0. One erased a deposit, about twenty left a wrong value with nothing open, and two killed nodes. Earlier ones had been patched one by one, and each patch left a neighbour.

Most had one root. A rerun may write a record that the trace takes for clean. The replay wrote it first, and then sought its readers, from memory, some of them.

## The rules

| Rule | Where |
| --- | --- |
| A rerun sees one moment, just before the commit. The first run's moments decide only whether to rerun | `calls.go`, `lists.go` |
| A clean version is good. A tainted one that another rollback has decided on is unknown | `graph.go` |
| A step that *upsets* a key stays open: it writes a new key, contradicts a clean version, or makes a new place in an index | `upsets.go` |
| Nothing is settled after an open step that upsets a key, or whose function cannot be run. Once a person has settled the step, the key and what was built on it stay in doubt | `doubts.go` |
| All batches are surveyed before any is settled | `session.go` |
| Work that commits after the survey is taken in before anything later is settled. Before the finalize, the later work stays open as `changed` | `recent.go` |
| A batch counts what it holds as decoded, and builds one page of calls at a time | `graph.go`, `calls.go` |

Links, flags, the look after writing and the joining of sets by reads are gone. The trace still honours the sways that 0.5.0 stored, and a replay doubts their keys.

## What the plan had wrong

The plan was only to leave such steps open. That is not enough. A step that would have placed a hold stays open, and a later one reruns, sees no hold, and is settled with a payout.

| Option | Verdict |
| --- | --- |
| Promise less | The replay itself would write a value that it had the means to know was wrong |
| Settle nothing after the first such step | Sound and short, but one customer's other branch holds up the whole day. Rejected at first, and now the rule while that step is open |
| Load the clean history behind each input | A scan's rows would all have to be loaded. Not built |
| Follow the upset key's readers forwards, and write nothing | Built, and wrong by itself. It is now for steps that a person has settled, and is the walk that flagging will need |

A tester (a model) broke that walk in two ways within minutes. Work behind a shared counter was never run, so its own other records were not known. And resolving the step dropped its doubts, though the past versions stayed wrong. So the first survey now takes in resolved conflicts too, and is repeated once it has found keys in doubt. The random days then showed an early conflict being closed though a later step would have changed it.

A missing function names no key either. Stopping there ends replaying by two applications in turn, unless their work does not interleave. Holding back only new reads would have passed the tester's script, and failed once the function read the hold first.

Work with unknown inputs could also have written anything. It was first excepted, so that one edit by hand would not stop a replay, and a limited token then settled a wrong value. Now it stops there too. A person resolves all such sets at once, since each keeps its own reason, and replays again. Stopping for good after a resolved step that cannot be run would end every such replay, so the promise excepts that.

The plan also had no trimming before a finalize. That was for 0.4.0. Beside 0.5.0, a node must trim just as it does, or the same bytes hash differently. Ranges of absent keys became prefixes of 64 bytes, since each change of a transaction carries them all.

## What it costs

`BenchmarkReplay/go` has 53,000 conflicts, here on five cores of a machine whose load was about 60. The builds took turns.

| Each run | 0.5.0 | With the survey |
| --- | --- | --- |
| Conflicts settled a second | 10,474; 10,500 | 4,967; 5,844 |
| In a dry run | 13,686; 15,189 | 6,251; 6,745 |

History is loaded twice. A list that fits one batch is not.

## Next

Flag an upset key and its readers, durably, before anything is written. Those are then ordinary conflicts, and [the other branch](bugs/replay-leaves-other-records-open.md) can be replayed again.

## The test

`twodays/model.go` plays the day in memory, and notes which records a replay cannot know. Only those may be wrong and unlisted, and what a replay has written must be right as of its last real change. On a steady day, whose branches write the same records, nothing may stay open.
