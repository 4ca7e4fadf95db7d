# An independent check of release 0.5.0's promises

A model that wrote none of the product listed what the brief and the manual promise, recorded what callers sent and got while nodes failed, and held the record against each promise.
It found one bug, in guards. The recorder is a program of its own, outside this repository, and shares no code with the fault suite.

## Method

Real node processes run in network namespaces of their own, with 64 shards. Callers use HTTP, raw gRPC streams and the Go client, and a few keys take much of the load.
Up to three faults strike at once, and the first is aimed at the leader that some call is about to need. At the end one audit gives the whole history, and every reply must agree with that and with real time.

A run that loses its region, or its cluster, has three parts. All callers meet faults, and the regions switch. Callers that start no rollback then run into the loss. After the takeover or the direct restore, all callers meet faults again.
Writes from before the loss are judged against the cut that the cluster reports. Snapshots, audits and refusals from the gap are not judged.

Each check is shown to work by an error that is planted in a sound record. Another model, which wrote neither the checker nor the product, judged the alarms and the changes to old checks.

## The promises

| Promise | Checked | Not checked |
| --- | --- | --- |
| The brief: acknowledged writes last | After kills, power cuts that drop unsynced data, and old, empty or damaged disks | Five replicas; hung or full disks |
| The brief: no effect without its cause | Gets, snapshots, scans, lookups, audits and feeds, also with one wrong clock | Several wrong clocks |
| The brief: a rollback is exact, resumes, and reverts once | Outcomes, units, conflicts, marks, counts, pauses, and every kind of resolve | Warnings; nested fields; Harbor's size |
| The brief: history is never deleted | Chains, actors, reads, exports, summaries and checkpoints | |
| The brief: a minority refuses | Writes and gets through a node that is cut off | |
| Keys are linearizable, and transactions serial and whole. A keyed call happens once | Yes, with late repeats | |
| Writes are back within 2 s of one fault, and all recovers | Yes, but few faults came alone | Speed; that audits starve no write |
| Suspensions and revocations hold | Yes | Roles, prefixes, providers, limits on input |
| Nodes join, groups split, history is archived | In a few runs | The archive's outages; relays |
| The upgrade from 0.4.0 rolls, and can be taken back | Amid faults, up to nine restarts | 0.4.0's own clients; older releases |
| A feed's parts add up to it | 2 to 64 parts, each in order. A key and its partition stay in one | `from_now`; across a gap |
| A guard's rule is never passed | On the old and new value, from the call's return. Each refusal has a cause. `suspend` suspends | Resolves, imports, `try`, most of the language |
| A guard's limit holds | For a run: not passed by more than is allowed, and no refusal below it | For an hour; limits over 40 |
| A ready plan marks its targets | Gets, while it waits and while it runs | Scans' marks; later writes' marks |
| `if_clean` builds on no marked record | Its own key, checks, reads, scans and read sets. No sound record is refused | Lookups; the clients' editors |
| A replayed day ends as it would have without the job | Charges and moves whose order matters, also replayed amid the work | Scans, new keys, dry runs, Python |
| A read of a key that never existed is stored | Transactions' checks. None is stored that nobody read | That edits and read sets store theirs |
| A follower's answer is as fresh as the leader's | By the checks of gets. The nodes' metrics show that there were many | |
| A call that gets `overloaded` has no effect | Floods of batches | That single calls are spared, or shed |
| A takeover keeps all up to its cut and nothing later | No effect lacks its cause, no transaction is torn, and the gap names every loss. A suspension with `has_it` is kept, and the old region takes no more writes | A rollback or a feed that is under way; `--tokens void`; salvage |
| A switch loses nothing | By every check, under load | A fault amid the switch |
| A direct restore has exactly its cut | The same as for a takeover, with a node killed as it starts | S3; damaged backups; the copy to an archive |
| Recoveries that lose a majority; the command line, import, console, Python and Java | | Not at all |

## Results

These are 34 runs of ten seconds to five minutes, on builds from `5426a3ea` to `242bba7a`. They had four cores of a machine with a load of 20 to 117. Two more did not finish: one is among the alarms, and one ran out of time.

| Recorded | Count |
| --- | --- |
| Writes sent; changes in history | 2,366,000, about half of them in floods; 1,714,000 |
| Transactions; gets | 96,000; 947,000, with 32,600 reads answered for a late leader |
| Snapshots, scans and lookups; audits and feeds | 32,000; 8,200 |
| Rollbacks and plans; replayed days | 978; 74 |
| Faults | 251, with 9 takeovers, 14 switches, 3 direct restores and 17 changes of release |
| Feeds in parts | 401 |
| Changes under a rule; refusals for a rule; limits | 8,552; 10,880; 137 |
| Writes with `if_clean`, applied; refused | 9,671; 8,108 |
| Writes that got `overloaded` | 298,000 |
| Acknowledged writes that a takeover or a restore lost | 2,982, all inside the gap |

No run showed a wrong value, a torn transaction, an effect without its cause, or a write lost outside a gap. An operator's vouch was needed three times.

There are 117 planted errors, 26 of them new. The last runs caught all 115 for which their records had a place, and earlier runs the other two. One was missed once, in a record whose only replay already had an alarm.
The standby's catching up and the fencing of the old region have no planted error.

## Alarms

| Alarm | What it was |
| --- | --- |
| After joins and a split, six rollbacks lacked marks a minute after the load | **A bug.** A guard that refused a transaction across groups had its breach filed under another group's key. A split took that row for damage, so the group never split, and its replicas fetched copies from each other 300 times in three minutes. It needs no fault. `0254741f` fixed it, and a shorter run with the same seed then split into 16 groups with no such alarm |
| A get showed a revert with its plan's mark, up to 0.1 s after it | The manual's sentence was loose, and now says "just after". The check allows 1 s, until the rollback is complete |
| A summary's `first` was a transaction's commit time | The rule of this release. The check was changed, and is as exact |
| Before a finalize, it was not | The rule of 0.4.0 |
| A replay left keys open as `no_intent` | The recorder's other callers had built on the day's records. They no longer do |
| `verify` took 89 s, and then over three minutes | The known issue, with two runs on four cores. That run was ended, and proves nothing |
| Changes had reads of version 1 | The new rule for keys that never existed. Three old checks now leave those reads to two new ones |
| Across a switch, a feed gave an empty page with changes still to come below its `as_of` | The cursor had not moved, so nothing was lost. No promise was broken, and the manual now warns of it |

Only a run with joins and splits found the bug. A second such run had no alarm, though it ended with its two groups unsplit: no check asked for a split, and nodes' logs were not read.
The recorder now objects if a node finds damage where no disk was harmed.
