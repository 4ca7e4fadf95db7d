# Harbor's day on separate machines

## The questions

1. **Do the gates hold on separate disks and networks?** One machine has one disk, no round trip, and cores for about 30,000 cold changes a second. Harbor needs 150,000.
2. **Why were 991 machines slow?** Processes on one machine share their cores, so a node that does more than the others borrows theirs, and nothing shows. 200 machines of one core should show it.
3. **Does anything break at 2 billion records and a billion changes?** Small ones take about 350 GB on each replica, which is five times one machine's free disk. At 24 GB a machine, three replicas with some slack need 72.
   The checker needs about 250 bytes a record, so 25 clients of 32 GiB.
4. **Do about 1,000 machines carry the peak, and undo 3 million changes in 60 s while five are lost?** What grows with the number of nodes was only extrapolated from 200. **This was not run:** the third took all the time.

The machines were shared AMD EPYC virtual ones, with TLS. Traffic ran through tunnels on their own cores, which took about one core of a busy server. Like machines differ by up to a factor of two.
Each run was made once. `scripts/machines` starts the nodes, the archive and the drill's parts, and times bare UDP round trips beside them.

## 150,000 changes a second, with data larger than memory

Servers had 8 cores and led 8 groups each, in three zones. Ten clients had 6 cores each, and ran `--bad-changes 3000000 --rate 150000`. Eighteen servers held 22 million records, 6.8 GB each after the load.
Nine held 17.5 million. The short runs had 2 GiB a node, page cache included, and `--duration 100s --job-sessions 24`. No history left in them, and none had a wrong answer.

| | 0.2.0 on 18 | `66d5457` on 18, with 1,000 past rollbacks | `66d5457` on 9, with 7 cores each |
| --- | --- | --- | --- |
| Changes a second; dropped, warm-up included | 150,570; **33,500** | 148,146; **1,000** | 150,604; none |
| The undo, s | 27.1 | 25.7 | 44.3 |
| Saves: median; worst p99, ms | 12; **584** | 11; **408** | 13; **896** |
| Worst p99 of a save's own wait; of reads | 81; **87** | 72; **72** | 131; **139** |
| A bare round trip's p99: between servers; from clients | 17; 48 | 14 to 24; 15 to 27, in three stretches | 11; 60 |
| Cores withheld from the mean server; the worst | 0.7; 2.4 | 0.7 to 0.9; 3.5 | 0.4; 1.0 |
| First audit pages, p99, ms | **149** | **188** | **123** |
| Export, rows a second | 28,911 | 34,807 | 25,829 |
| Bytes a change, while the live state is still being built | **583** | **524** | 299 |
| CPU for a change, µs: nodes; drill | 370; 78 | 363; 74 | 215; 58 |

- **Cores were to spare, with no fault.** Nine nodes used 32 of their 63. Half the machines took 59% of the CPU, so most of it is for each node.
- **These machines cannot show the staff's gates.** A client's bare round trip alone has a p99 of 15 to 60 ms, and a save follows ten reads. That does not prove that the gates would hold on a better network.
- The scrub, which begins a minute after a start, took 16% of the 18 nodes' CPU. Windows that were kept for the past rollbacks took 320 MB of a heap of 800. Both have since been changed.
- With 1.3 GiB a node, the load [killed two nodes, twice](bugs/lagging-follower-fills-leaders-memory.md).
- **A slow node's groups all land on its neighbours.** A new cluster puts each group on three nodes in a row. When hosts took 3 to 4 cores from two of those, the third led 24 groups in place of 8.
  Scattering the replicas would spread that, and give each node more peers to send to. It was not tried.
- **[Keeping threads on cores](idle-cores.md) did no harm.** Three machines gave a node three cores each, with data in memory and jobs flat out. In turns of 5 s over 100 s they carried 144,900 a second with it and 136,600 without,
  and reads had a p99 of 50 and 49 ms. Hosts withheld 0.6 of a core, and the links were nearly full.

### Twenty minutes

The 18 nodes had 1,536 MiB each, `--cache 256MiB`, 1,000 past rollbacks and 32 job sessions a client. One clock was 500 ms ahead. The archive was SeaweedFS on three machines, with `--keep-local 10m`.
A node lost power 4 s into the undo, for 10 s; only its log was on a disk that drops unsynced writes. Later a zone was cut off for 60 s.

**The first run failed, and has no report and no verdict.** It served for the 20 minutes, and undid the job in 31.7 s although the victim was the driver. One more node was killed for its memory, and restarted. Then, in the read-back,
320 listings by prefix went through archived history at once. The archive sent 700 MB a second for about 17 MB of rows, and a page took over the drill's two minutes. The simulation later showed the same ratio, and [its cause](bugs/exports-read-whole-chunks.md).

The second run had the fixes below and the smaller windows. When its measured time ended, we lifted the limit on memory, and served each node's bundles from its own machine. So it does not clear the first one's failure.

It had no wrong answer in 196 million changes, and undid the job in 16.1 s. **It dropped 9.5 million changes, or 5.3%,** and missed the gates for the staff, for first pages (338 ms) and for disk (455 bytes).
The export made 30,009 rows a second. A change took 375 µs on the nodes and 80 in the drill. Hosts withheld 0.5 of a core from the mean server.

| Seconds | In them | Changes a second | Dropped | Saves' p99 in the median and the worst 10 s, ms | Reads' | A client's bare round trip, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 76 | One node took two slow neighbours' groups | 133,963 | 1,234,500 | 134; 306 | 35; 69 | 20 |
| To 110 | The undo and the power loss | 149,058 | 0 | 120; 131 | 35; 43 | 16 |
| To 200 | | 149,151 | 42,000 | 134; 429 | 41; 66 | 23 |
| To 300 | The zone's cut and return | 109,335 | 4,075,000 | 208; 3,399 | 41; 111 | 27 |
| To 600 | | 149,922 | 125,500 | 105; 1,628 | 29; 232 | 35 |
| To 1,200 | History leaves for the archive | 143,118 | 4,048,500 | 143; 2,573 | 35; 277 | 19 |

Work was dropped throughout the cut, and not only in its failover. Our guess is that the node with the most groups set every job's pace: in the first run's cut, the others made 11,000 to 34,000 disk reads a second, unevenly.
The last row's drops all fell in one minute, from second 884. Neither stretch was profiled.

## Two billion records

72 servers had 5 cores and 20 GiB each, in three zones, with 144 groups. Each held about 14 GB, so little was cold. The servers' code was `a60759e`'s. One clock was 500 ms ahead, and there was no archive and no past rollback.
25 clients of 8 cores ran `--profile long --records 2000000000 --history 1000000000 --bad-changes 3000000 --rate 150000 --duration 4m --job-sessions 64`. We expected 35 minutes, and it took twice that.

| | Must reach | Result |
| --- | --- | --- |
| The load | | 771 s, and 122 bytes a record on each replica |
| The history | | 915 s, or 1.09 million changes a second |
| The mix, for 1,499 s | 150,000 a second, none dropped | 149,242. **1,065,553 dropped, or 0.5%** |
| The undo | 60 s | **1,475 s**, of which its plan took 1,254 |
| An emptied node votes | 60 s | **In one group of six after 35 s, and in four after 72.** Its zone was then cut off for 30 s. All voted after 155 s, and were whole after 270 |
| Saves: median; p99 of the median and the worst 10 s | A p99 of 25 ms | 23; **567 and 22,512** |
| First audit pages, p99 | 100 ms | **1,459** |
| The export | 15,000 rows a second | 27,482 |
| CPU for a change, µs: nodes; drill | | 774; 196 |
| A bare round trip's p99, ms: between servers; from clients | | 42; 54 |
| Cores withheld from the mean server; the mean client | | 0.8 of 5; 1.8 of 8 |

**The run has no verdict.** The read-back ended with no error after 15 minutes, although one machine was lost for good after the plan, for a reason that we do not know.
But our time was over, and we gave the machines back 75 s into the check. The figures are from before the read-back.

- **The undo mostly waited.** In three sets of profiles from all servers, the trace had about 1% of the CPU or less. It began with a search, and seven minutes later was reading history in windows.
  Groups were handed over for speed about 130 times during the plan, in nearly every minute. A new leader in any group [lost the whole search](bugs/any-new-leader-loses-a-search.md), and each loss halves the windows.
  That is our guess at the cause, as [among 200](#why-the-undo-was-slow). The steps were not logged, and no run without handovers was made. Once started, 96% of the keys were decided within about 3 s. The other 218 s were not split between the trace and the list.
- **A replica votes only once its copy has all its group's rows,** which were 2 GB a node. The first four copies ended 11 to 16 s apart. So the wait should grow with a node's records, here 83 million.
- **The faults dropped nothing.** A node lost power at second 795, one was emptied at 861, and a zone was cut off from 945 to 976. All fell in the plan, and none among the reverts.
  93% of the drops came before second 234, with no fault. Their cause was not found. The servers were being profiled for a third of that time.
- Looking up heads in the rows took 11 to 13% of the nodes' CPU, and the live state's sweep of heads 5 to 13%.

## Two hundred machines

Each had one core, and four clients offered 30,000 changes a second, which for a node is what 150,000 is among 1,000. The median machine was half busy, and half of that was the tunnel. No run had a wrong answer.
Saves had a median of 11 to 12 ms and a worst p99 of 280 to 2,700, and first audit pages a p99 of 0.5 to 1.4 s. A client's bare round trip had a p99 of 31 to 50 ms. Hosts withheld 4% from the median server, and over 40% from the worst.

| Groups | Bad changes | Build | Until complete, s | The list, s | Dropped |
| --- | --- | --- | --- | --- | --- |
| 200 | 600,000 | Before | 19.6 with the list | | 0 |
| | | Before | 21.0 | 5.1 | 0 |
| | | Larger windows, each saved, and handovers every 10 s | 7.8 | 7.1 | 0 |
| | | And reading ahead | 8.7 | 4.0 | 0 |
| 1,024 | 3 million | The same, with five machines lost in the undo | 81 | 32 | **73,500** |
| | | Handovers once a minute in an undo, and windows that halve after a loss. No machine lost | 62 | 22 | **42,500** |

The changes in one row were not timed apart, and the last two rows differ in their faults too. **Three million still miss 60 s.**

### Why the undo was slow

Deciding took 2 s, so we logged each of the trace's rounds.

1. **Any new leader cost the trace its step in every group, and all that was unsaved.** Among 200 machines some host is always taking a core away. A node handed over for speed every four or five seconds, and took the group back later.
   One undo lost six steps in 18 s. Among 991 that would be five times as often, with longer steps.
2. **All the groups' windows shared 64 MiB.** So more nodes meant no fewer steps, and slower ones. Each group's reverts filled its share at a different moment, and every one ended a window for all.
3. **Each page of conflicts asked every group, and waited for the slowest.** On 18 machines too, the list was 21 s of the first long run's 32. With reading ahead, on a newer build, it was 5 of 16.

| Option | Verdict |
| --- | --- |
| No handovers for speed in a large cluster | Not built. A slow leader would stay for good |
| Make them together, every 10 s | Tried. With 1,024 groups a step took 9.5 s, and was lost three times running |
| Every 5 s, and once a minute while a rollback runs | Built, from 64 nodes on. In an undo, people may wait on a slow leader for a minute |
| Windows grow with the nodes past 32, and halve after a loss | Built |
| A new leader catches up with the step by itself | The real cure, as it covers lost machines. [Built later](bugs/any-new-leader-loses-a-search.md), for searches |
| Larger pages of conflicts | Not built. The limit is public |
| The node fetches eight pages for a caller who comes back, and the Go client keeps to one node | Built. Behind a balancer that spreads calls it gains nothing |

Of the last run's 62 s, about 25 were rounds that told every node of every tainted version, 16 for each group at a time. Sending a version only to the groups that read it is the next step. The list of a rollback's keys has no reading ahead yet.

### What else 991 machines met

- **The network.** Past 256 machines it opens a path only when that is used. One bare packet to each of 200 idle peers came back within 15 ms among 235 machines. From new one-core machines among 259 it took up to 205 to 327 ms, and
  15 to 130 when repeated. So the [slow handshakes](scale.md#connections-grew-with-the-square) may have been the network's, and not TLS's as we guessed.
- **Stars.** The control group's leader and one other node each had about 500 open files, and the clocks' hubs 330, against a median of 150. Those that we looked at were 49 to 70% busy, against 51%.
  By extrapolation they would fill one core among 1,000, and not two. The stars were left as they are.
- **Audits.** A page by actor asks every group two or three times, so it waits for the worst host of all.

These are causes that grow with the cluster. None was seen at 991 itself, whose build had an older trace.
