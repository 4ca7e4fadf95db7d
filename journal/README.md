# Journal

Each page records a design decision: the problem, the options, what was measured or only reasoned about, and what went wrong.
Its figures date from that decision; current ones are in [the manual](../README.md#manual). "Harbor" is the insurer whose
workload [the drill](../docs/drill.md#the-work) models.

| Page | Decides |
| --- | --- |
| **Speed** | |
| [starting-point](starting-point.md) | The figures of release 0.1.0 and PostgreSQL that the redesign is judged against |
| [main-job](main-job.md) | The speed of the main job: an undo amid live writes and audits |
| [request-path](request-path.md) | The request path, step by step |
| [fixed-cost](fixed-cost.md) | What a beat costs, the direct log, and why there are two syncs |
| [lingering-parts](lingering-parts.md) | Fewer syncs for jobs on many nodes |
| [transports](transports.md) | Our own servers for gRPC and plain HTTP calls |
| [witnesses](witnesses.md) | A read in one round trip, with no lease |
| [hot-keys](hot-keys.md) | The roofline of one record's saves, and why waiting for a core keeps it far off |
| [shedding](shedding.md) | Crowds at one key, refusing single calls, and cheap pages beside costly ones |
| [reads-without-the-leader](reads-without-the-leader.md) | A follower answers when the leader is late, with no clock |
| [reads-off-the-beat](reads-off-the-beat.md) | Early probes against witnesses and a lease |
| [single-calls](single-calls.md) | Stock callers under load: the hottest key, the second hop, and Python's routes |
| [interfaces](interfaces.md) | Single edits on busy keys, and the gaps between interfaces |
| [scheduler](scheduler.md) | One queue for all work that can wait, and one thread a core |
| [early-refusals](early-refusals.md) | Why an outdated save does not wait for a sync |
| [last-microseconds](last-microseconds.md) | Small savings on `standard`, checkpoints together, and the distance to the roofline |
| [yielding](yielding.md) | The pace of undos and exports while jobs are behind |
| [idle-cores](idle-cores.md) | A core for each busy thread, and work that waits for a lull |
| [first-full-runs](first-full-runs.md) | `long` and `large` at full size, after the first steps of the redesign |
| [overload](overload.md) | When a node refuses a batch, and what counts as load |
| [strain](strain.md) | What a node does when jobs are far behind, why its cores still idle, and what is next for a zone's loss |
| [undo-at-full-size](undo-at-full-size.md) | The undo among 2 billion records with a power loss and a zone cut off, and two stalls that only that size showed |
| [where-time-goes](where-time-goes.md) | The main job at full size: each phase against its limit, and which machines are last |
| **Replication** | |
| [leader-judges](leader-judges.md) | Why only the leader judges a write |
| [old-disks](old-disks.md) | How a restored or emptied disk is kept from voting |
| [fault-boundary](fault-boundary.md) | Which losses no rule can prevent, and why |
| [away](away.md) | Reboots beside a node that has long been down |
| [restart-machine](restart-machine.md) | The restart rules as a state machine that the model calls |
| [epochs](epochs.md) | Applying a recovery: frozen hosts, epochs in the handshake, fences and salvage |
| [incarnations](incarnations.md) | Crash vectors, their model, contradicted replicas and a failed sync |
| [recovery](recovery.md) | One plan for the whole cluster in place of vouches, and its model |
| [standby](standby.md) | Mirrors in another region, their cut, and a takeover or a switch as a recovery |
| [upgrades](upgrades.md) | Formats, mixed builds, and ranges that can split |
| [two-formats](two-formats.md) | Writing only two formats, `--upgrade`, and the tokens that could not be traced |
| [reads-that-agree](reads-that-agree.md) | Making one call's records causally consistent, cheaply |
| [failover](failover.md) | Replacing a killed, silent or slow leader, and returning without a stall |
| [even-leaders](even-leaders.md) | Spreading the groups that a lost node led |
| [shares-of-leaders](shares-of-leaders.md) | Fewer groups for a slow node, needless changes of leader, and a zone's return |
| [standby-decisions](standby-decisions.md) | How a mirror decides to pull, wait, copy and apply, and how a cut is kept through copies |
| [what-a-takeover-loses](what-a-takeover-loses.md) | How versions past a gap are found, and why a takeover overrules an epoch that has parted |
| [if-clean-and-the-past](if-clean-and-the-past.md) | How a lookup is judged for a caller who may not read the past |
| [plan-marks](plan-marks.md) | Marking the damage from the plan on, and refusing writes on it |
| [kept-marks](kept-marks.md) | The marks of conflicts on every replica |
| [catching-up](catching-up.md) | Serving a follower from the log on disk |
| [healing](healing.md) | Voting before history has arrived |
| [splitting](splitting.md) | Splitting groups while they serve |
| [split-pace](split-pace.md) | Resting between splits, and where their callers wait |
| [placement-by-bytes](placement-by-bytes.md) | Disks of unequal size, and moves that settle |
| [membership](membership.md) | Who decides a group's members, and how replicas move safely |
| [scale](scale.md) | Relays, small parts of batches, and what runs on many machines showed |
| [slow-clusters](slow-clusters.md) | Timeouts and elections that follow measured round trips and syncs |
| [time](time.md) | What a version is, and why one wrong clock cannot move it |
| **Storage** | |
| [named-fields](named-fields.md) | Reading some fields, or versions alone, and never saving them as the whole |
| [lookups](lookups.md) | Indexes on fields, their rows, and which lookups a bad change taints |
| [cost-of-a-change](cost-of-a-change.md) | Packed blocks, loans, dated keys, other shapes of job, and the distance to the roofline |
| [work-for-a-change](work-for-a-change.md) | Edits in place, quicker JSON, the heap's size, and what a change still costs |
| [byte-deltas](byte-deltas.md) | Storing edits as byte deltas, not merge patches |
| [storage-values](storage-values.md) | When to store a whole value, and how deltas fold |
| [storage-checkpoints](storage-checkpoints.md) | Checkpoints, copies between replicas, and damage |
| [storage-large](storage-large.md) | Data larger than memory, and restarts |
| [live-state](live-state.md) | One read for a cold value, at any age |
| [cold-data](cold-data.md) | What a change asks of the disk, and who goes first there |
| [work-by-node](work-by-node.md) | The roofline for cold data on many groups, one turn and one wave for a node's parts, and what is next |
| [kits-without-copies](kits-without-copies.md) | Writing less for a change, against a second read |
| [cold-on-nine-machines](cold-on-nine-machines.md) | Cold data's profile on separate machines, what each change gained, and the targets that are still missed |
| [new-leaders](new-leaders.md) | What a leader with no kits reads, six ways to spare it that, and when a sweep runs |
| [passing-values](passing-values.md) | Which reads of the disk were repeats, and jobs' values that stay out of the cache |
| [room-for-reads](room-for-reads.md) | The idle core: second rounds, and a queue for memory that served one job at a time |
| [nine-machines-again](nine-machines-again.md) | Cold data on nine machines against 0.4.0, whole and with a zone cut off |
| [beats-under-strain](beats-under-strain.md) | What beats cost among nine machines, and longer ones while jobs are far behind |
| [compressed-fragments](compressed-fragments.md) | Compressing a job's small parts in the log |
| [packed-reads](packed-reads.md) | Sending cold values as they are stored |
| [history-after-growth](history-after-growth.md) | One copy of a split group's history on each node, and few such nodes |
| [archived-indexes](archived-indexes.md) | Packing the rows of archived history, and archiving its index of reads |
| [archive-upkeep](archive-upkeep.md) | Fewer background reads for the floor, followers' kits and the scrub, and Pebble's filters |
| [paced-scrub](paced-scrub.md) | Spreading the scrub over its day, across restarts |
| [archive](archive.md) | Moving old history off the replicas, and costs that followed all of it |
| [archive-limits](archive-limits.md) | The archive on a short disk, over a slow link, and for an emptied node |
| [evidence](evidence.md) | Finding a replica or a change that was altered |
| [backup](backup.md) | Making rows and history agree at one cut |
| [proving-a-backup](proving-a-backup.md) | When a restore's backup may go, and how other replicas confirm an image |
| [direct-restore](direct-restore.md) | A restore whose time follows the live data |
| [more-groups](more-groups.md) | Dividing groups in a restore |
| **Audit and undo** | |
| [audit-pages](audit-pages.md) | The cost of an exported row, the rounds for a page, and fetching pages ahead |
| [quiet-cuts](quiet-cuts.md) | A fresh cut with no sync, and where one cannot be avoided |
| [finding-a-call](finding-a-call.md) | Request IDs, the log of slow calls, and `cluster top` |
| [feed-in-parts](feed-in-parts.md) | Sharing a feed among consumers |
| [audit-summaries](audit-summaries.md) | Counting in bounded memory and after splits, and the change feed |
| [rollback-driving](rollback-driving.md) | Who schedules a rollback's work, and how it stops |
| [declared-state](declared-state.md) | Declaring each table once, with its fate in four events |
| [replay-only-conflicts](replay-only-conflicts.md) | Why a replay writes only open conflicts |
| [replay](replay.md) | Good values as a function of history, strays, and why the node calls the client back |
| [seen once at size](leads.md) | Symptoms of large runs that have not been repeated |
| [rare cases](rare-cases.md) | Details that the manual leaves out |
| [guards](guards.md) | Exact rules under the write lock, and limits across groups |
| [one-gate](one-gate.md) | One gate for every change |
| [rollback-layout](rollback-layout.md) | Dividing the rollback code into packages |
| [tracing](tracing.md) | Finding what was built on a bad value |
| [read-index](read-index.md) | The index of declared reads, stored counts, prefix audits and shared reads |
| [search-for-taint](search-for-taint.md) | An undo that reads no unrelated history |
| [groups-trace](groups-trace.md) | Each group traces its own keys |
| [following](following.md) | Finished rollbacks sleep until a change concerns them |
| [undo-cliffs](undo-cliffs.md) | What made an undo of Harbor's size take minutes, and a search that repeats only what it lost |
| [search-without-barriers](search-without-barriers.md) | Groups that hear a search's news at their own pace, and nodes that pass it on |
| [digests-for-new-leaders](digests-for-new-leaders.md) | What a search tells a new leader, and when that one only stands in |
| [conflict-list](conflict-list.md) | A long list that waits for no other node between its pages |
| [units-in-the-groups](units-in-the-groups.md) | Linking and reverting transactions without the driver, and commits in step |
| [joining-scans](joining-scans.md) | One join for many scans and lookups, and why windows hid it |
| [undo-at-scale](undo-at-scale.md) | An undo in 512 groups, and marks for millions of conflicts |
| [declared-scans](declared-scans.md) | How scans and read sets are stored, and traced |
| [rollback-warnings](rollback-warnings.md) | What a rollback's counts hide |
| [late-repeats](late-repeats.md) | How an operator's call happens once |
| [resolving](resolving.md) | Counting, filtering and settling conflicts in bulk |
| [repair-in-bulk](repair-in-bulk.md) | Settling conflicts with a corrected job, or from a file |
| [gaps](gaps.md) | What a recovery's loss means to replies, feeds, rollbacks and tokens |
| **Interfaces** | |
| [transactions](transactions.md) | Several records in one fragment, and a commit time that hides the steps |
| [transactions-across-groups](transactions-across-groups.md) | Two-phase commit whose record of a decision is history itself |
| [undo-as-a-unit](undo-as-a-unit.md) | Reverting and settling a transaction whole, and many of them to one commit |
| [capped-memory](capped-memory.md) | The bad day and the limits on nodes of 3 GiB, and why three limits were lowered |
| [partitions](partitions.md) | How a prefix comes to be placed by its braced part, and what jobs gain |
| [permits](permits.md) | Letting a reader list two prefixes at one moment, without giving it the past |
| [api](api.md) | gRPC buffers, streams, and decoding untrusted requests |
| [sign-in](sign-in.md) | Revocation, signing keys, certificates and fair shares |
| [memory-limits](memory-limits.md) | Reserving memory before a read uses it |
| [slower-in-memory](slower-in-memory.md) | Why saves were slow in bad weather, and what cured most of it |
| [operators-certificate](operators-certificate.md) | Which callers get the operator's own certificate |
| [provider-tokens](provider-tokens.md) | Which of a provider's tokens and keys count |
| [client](client.md) | Sharing requests, keeping order and noticing silence |
| [java-client](java-client.md) | A thin client on the JDK's HTTP, and a rolling restart behind HAProxy |
| [imports](imports.md) | Running an import again, and choosing column types |
| [fixed-user-names](fixed-user-names.md) | Why a provider's users cannot be renamed |
| [strict-import](strict-import.md) | Checking a whole file first, and refusing in place of guessing |
| [faithful-files](faithful-files.md) | CSV that reads back, an export's versions, fields by value, and commands to paste |
| [console-answers](console-answers.md) | Lists of keys, retries and time limits in the console |
| [console](console.md) | A web console with no framework, in which text stays text |
| [operating](operating.md) | Metrics, alerts and tools for operators |
| [local-processes](local-processes.md) | Knowing that a PID is still a local cluster's node |
| **Testing** | |
| [drill](drill.md) | Keeping the damage realistic, and landing the kill |
| [fault-suite](fault-suite.md) | Judging the promises from outside, on real processes |
| [promises-checked](promises-checked.md) | An independent record of calls under faults, held against each promise of release 0.5.0 |
| [healing-seeds](healing-seeds.md) | 970 runs of the seeds that replace every disk, in search of one lost failure |
| [simulation](simulation.md) | Running whole nodes under seeded faults |
| [starvation](starvation.md) | Timeouts that fed themselves on starved cores, and what staff see when a node returns |
| [libraries](libraries.md) | What we assume of gRPC, minio-go, Raft and Pebble, read against their source |
| [old-formats](old-formats.md) | Keeping stored data as a test that does not age |
| [ci-time](ci-time.md) | What CI spends its time on, and which simulations run twice |
| [admitted-limits](admitted-limits.md) | What became of each limit that release 0.1.0 admitted |
| [weakened-promises](weakened-promises.md) | What became of each promise that had grown weaker by release 0.3.0 |
| [bugs](bugs.md), [bugs/](bugs/) | Each bug found, its cause, and the test that holds the fix. The folder has a file for each one since release 0.1.0 |
| **Past runs** | |
| [runs-release](runs-release.md) | 0.5.0 against 0.4.0, the first version and PostgreSQL, in memory and with cold data |
| [runs-main-job](runs-main-job.md) | The main job, PostgreSQL, overload, failures and cold data |
| [runs-other-measures](runs-other-measures.md) | Overload, single calls, named fields, audits and transactions in 0.3.0 |
| [runs-interfaces](runs-interfaces.md) | Single edits, and each call through each interface |
| [runs-many-machines](runs-many-machines.md) | From 6 machines to 991 |
| [true-size](true-size.md) | The peak with cold data on separate machines, and why an undo is slow among hundreds |
| [runs-faults](runs-faults.md) | The fault suite and the simulation |
| [runs-parts](runs-parts.md) | Rollbacks, storage, backups and the console |
