# Replay

## The problem

A job multiplied 13,357 premiums by ten while clerks took payments. The undo took 0.5 s and left 4,651 conflicts. A bulk merge settled 15%, and 46% of the listed records had been right all along. The rest took a program that knew the mistake.

## The design

**A key's good value at any moment is a function of history.** Skip the targets. A later change whose inputs are the same stands as it is, and any other is run again. Nothing is stored but the resolves, so a lost session, a crash or a second replay only repeats work.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a set? | All conflicts joined by a transaction or a tainted read, as first planned; or by transactions alone | Transactions alone. One total that scans every policy would join the whole day in one set, past any limit. A reader needs only its input's good value at that time, which can be worked out again whether or not that key has been settled |
| Where does the logic run? | The node hands over a set, and each client keeps a view; or the node calls the client back for each function | Calls back. The view, scans, growth and merges are then written once. A client has about 200 lines. The price is a round trip for each link of a chain, shared by all the chains of a batch |
| How does a function read what it did not the first time? | A call to the node from inside the function; or end the run and make it again | Make it again. Misses are batched, and the client needs no threads |
| One sweep of all history in order, as Retro does? | | No. Its cost follows the history, and it holds all the damage at once. Batches of 5,000 conflicts load only what they depend on |
| How large may a set be? | 1,000 keys; or 1,000 that change | Those that change. The others are settled one by one afterwards, which changes no value. On a retry they are also left out, so that a busy key that was right does not hold up the rest |
| What if the reply with a report is lost? | Store the reports; or read them from history | The cursor has the page and the run. The page is loaded again, and resolves with that run are reported from history |

None of the other options was built, so there are no numbers for them.

## Strays

This section and the first of the limits describe release 0.5.0. [They were withdrawn](replay-only-conflicts.md).

A rerun may write a key that the first run did not. The trace has flagged none of that key's later readers. So they are looked up, in the index of reads and among the scanners, and become steps. All the keys that are swayed so are one set, since no list would remember a part that a crash left out.

- **A read of a key that never existed left no trace,** so its reader could not be found. [All work now declares it](bugs/replay-misses-reader-of-absent-record.md) as version 1.
- **A reader that comes out the same** still counts as swayed if its value now has other sources, so that [a resolve declares them](bugs/replayed-scan-hides-other-job.md). Sets with strays are larger for that.
- **A later batch must find an earlier stray,** as it may need that key's value from before the resolve. The resolve declares version 1 of the keys that lead to it, and loading it loads those. A dry run keeps the same links in memory.
- A resolve declares what the rerun newly read, so other rollbacks and later strays find it. Its own rollback's trace [passes over those reads](bugs/replayed-scan-hides-other-job.md).

## Limits

- A reader that does not check its read (a peek, an edit or a scan) may read a swayed key before the resolve, and commit after the replay's last look. [The trace taints it](bugs/replay-misses-late-reader.md).
- A lookup depends on every damaged key under its prefix, as any of them may belong in it. With over about 150,000 of those it is `too_large`.
- A scan is given whole, even to a function that stops at its first row.
- A total that every payment adds to joins them all in one set.
- A set declares [what its values come from](bugs/replay-hides-other-jobs-value.md), and is `too_large` past 1,000 reads. Versions that were current together count as one. Scans of different moments, and keys that never existed, do not.

## Tests

`internal/verify/twodays` plays a random day and compares it with the same intents run in memory. The simulation and the fault suite both use it. The package's own days add a second job, or work with no intent, and allow no wrong record that is not listed.

## Speed

`BenchmarkReplay` in `internal/conflict/replay` times both clients: 53,000 conflicts of 20,000 customers, with chains of up to 200 charges, and every balance checked. Three nodes and the Go client share one process and six cores. **Other work kept the machine's load between 75 and 190,** so these are rough.

| Each run | Go | Python |
| --- | --- | --- |
| Conflicts settled a second | 8,925; 5,270; 8,868; 7,868; 7,226 | 5,402; 5,162; 4,319 |
| In a dry run | 17,233; 6,820; 12,777; 11,543; 11,008 | 7,270; 6,930; 8,358 |
| A clerk's p99 for reads, ms; about 4 with no replay | 43; 56; 40; 44; 41 | 34; 35; 56 |
| For saves; 11 to 22 with no replay | 66; 131; 63; 65; 56 | 54; 62; 318 |

On a quiet machine, three runs of each gave:

| Each run | Go | Python |
| --- | --- | --- |
| Conflicts settled a second | 12,632; 13,600; 13,927 | 9,119; 9,542; 11,623 |
| A clerk's p99 for reads, ms; under 1 with no replay | 32; 28; 31 | 31; 24; 22 |
| For saves; about 2 with no replay | 41; 43; 42 | 41; 38; 36 |

The goal is 20,000, and the gates are 25 ms. In the profile, reading each key's spans (`trace.HistoryOf`, which lists the packs again for every key) takes 10% of the whole benchmark, and the transactions 11%. Loading, calling and writing follow each other, and do not overlap.

**What lost:** 256 members under way in place of 2,048, turns while answers are taken in, and 1,000 members a lookup. It settled 5,745 and 2,712 a second, and reads stayed at 40 and 39 ms. [The patch](replay-short-bursts.patch).
