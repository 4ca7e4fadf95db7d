# What a search tells a new leader

## The problem

[In the model](search-without-barriers.md#the-model), a node lost every 5 s made the traces take up to 18.9 s, against 7.1 calm, and cold handovers 36. The aim is twice the calm time.
A new leader searched its own share and then heard the whole log: 4.7 million mentions, of which about 4,000 had a reader in its group. The driver's log showed two more things.
The first new leader held the log open for its whole share, as it did not stand in. So every other group stayed exposed to the next loss.

## The choices

| Option | Verdict |
| --- | --- |
| **A digest** | Groups already report the reads that they matched by short hashes. The driver keeps those by group, and a new leader hears them in place of the entries that its group has heard. No new request |
| **Standing in from the first loss on** | The other groups close and save while the new leader searches its share |
| A share in slices, between hops | Not built. It would begin a cold share about a second sooner |
| The old leader goes on after a handover, as any replica can search | Not built. Only that would bring cold handovers under twice, since one cold share alone takes longer than a calm undo. Its rows would have to travel to the leader, and planned handovers already wait for a search |

A digest cannot show that a group's history has other readers than before, which a recovery can bring about. An existing test found that. So replies now count the gaps that a group knows of, and after a new one its leader hears everything.
A search with scans, the children of a split, and a leader whose group had heard nothing get no digest.

## What each gains

The model on 72 nodes, with its fixed luck, in seconds. Its constants are unchanged. Calm is 7.1 throughout.

| | Before | With digests | And standing in at once |
| --- | --- | --- | --- |
| A leader lost every 5 s | 9.9 | 7.7 | 7.6 |
| A node lost every 5 s, from 5 s on | 13.5 | 9.0 | 9.0 |
| The same, the worst of 20 first moments | 18.1 or more | Under 14.2 | 14.1 |
| Cold handovers every 5.5 s | 36.1 | 32.3 | **17.7** |
| A zone lost at 3 s, to cold leaders | 27.3 | 27.3 | **27.3** |

The zone is lost before its groups have heard much, so there is nothing to digest.

With random luck (`-harbor`), six runs each on 72 nodes and nine on 30:

| | Least | Median | Most |
| --- | --- | --- | --- |
| Calm | 10.7 | 11.1 | 15.2 |
| A node lost every 5 s | 12.3 | 13.0 | 13.7 |
| Started ten minutes late | 16.3 | 18.3 | 20.2 |
| Cold handovers, which took 37 to 39 | 19.2 | **23.8** | **27.3** |
| Calm on 30 nodes, where the aim is 15 | **15.2** | **17.9** | **23.5** |

On 30 nodes the slowest share takes 6 s or more, and that group only then hears the log. Hearing it on a second core meanwhile is the next gain: on 72 machines that wait was 1.7 s of a search's 6.2. It is not built.
That run also bears the constants out, at 16 µs for a version found and 0.5 for one heard of.

## Early losses, and a model that repeats

The model's test failed once, at 14.12 s against a bound of 14.11. Calls of one moment ran in the order of their goroutines, which moved a run by some hundredths of a second.
They now run one at a time, in a fixed order (`agenda_test.go`), and that run gave 14.12 every time.

**The six seconds more are one group's share.** The slowest takes 3.7 s over it, and is the last to close. A first loss at 1.5 s or sooner put the second on that group, just before it had saved.
An election and that share follow, and then a third loss's election holds up the start. No order of the driver's requests shortens that. It can only let the other groups close sooner.

A leader that was lost before all shares were known used to search its own at once, and held the log open meanwhile. Each figure is the mean of 48 runs, with other victims and first moments.

| An early new leader | A node lost every 5 s | Cold handovers |
| --- | --- | --- |
| Searches its share at once, as before | 8.8 | 23.5 |
| Stands in, and takes its share once it has caught up if others' are still unknown | 0.4 more, in another 48 | Not run |
| Any stand-in also does so if some group has much of the log to hear | 8.8 | 22.4, but up to twice as long after a loss at 4 s |
| **Only an early one does so** | 8.9 | **20.7** |

Standing in until the log is finished, whatever happens, took the lost zone from 27 s to 38.
A group also names all of its share before it hears any news, so that its next leader can stand in. By itself that gains nothing, and with scans it made a seed with many losses take over 50 times as long, so it is done only without them.

The worst of the test's 20 moments is now 13.85 s. **The worst case is no better:** with other victims, one run of 48 took 14.2 s both before and after the first of these changes. [That is open](bugs/slow-shares-miss-the-undos-aims.md).

Before a close, the driver checks that the log has all that the groups relied on. That now takes 16,384 mentions at a time, whose filter stays in the cache: 0.33 s of CPU where it was 1.2, on a busy machine. The model counts neither.

## On processes

Release 0.4.0 wrote 4 million changes and a chain of 300 hops on 12 nodes, and listed 51,499 conflicts. After the upgrade, `scripts/time_undo.py` gave that same list in all ten runs.
They were before and after the finalize, with nodes or the driver killed, with stuttering nodes, with a zone paused, and with a node killed and its zone then paused until the list had been read (`cut`).
A calm plan took 1.5 s, and its start after 3 million more changes 1.1.
