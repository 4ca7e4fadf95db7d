# The cost of an audit's page

## The problem

In the standard drill the export has to give a tenth of the change rate from what the budget leaves it. It gave 6,800 rows
a second at 60,000 changes, at about 30 µs of CPU a row. One job's 3 million changes must also come out in 60 s.

## Versions first, then values

The merge asked each group for a quarter more than its share, and for twice as much again when one ran dry. A job writes
its batches in bursts, so that happened often. By our estimate from the bytes allocated, half as many rows again were built as were
returned. With thousands of groups it would be two rows from each, whatever the page.

| Option | Result |
| --- | --- |
| Keep the surplus for the next page | Not built. The next page may come to another node, and nodes keep nothing for a cursor |
| Return short pages | Not built. The API promises full ones |
| Merge versions and keys, then read the chosen values | 13,600 and 9,500 rows a second in two runs, at about 14 µs a row in the first |

It costs a second round. In the drill, a first page spent 1 to 4 ms there on average, of 7 to 18 ms in all. The rest is
fixing the cut (5 ms), waiting for a replica to reach it (3 ms) and finding the matches. The p99 was 87 ms before, and 63 and 53 after.

Two smaller changes went in with it, so their shares are unknown. A quarter of a row's cost was copying its block of whole
values into a cache that would never be asked for it again; those reads now pass the cache by. And exports shared one
average with small pages in deciding when to ask a second replica, so they were often read twice.

What is left is flat: decompressing the copy (4 µs), reading it, and copying the value on its way out.

## Several pages at once

An idle cluster gave 41,000 rows a second, using little more than one core of six: finding, reading, sending and decoding
took turns. Three ways to overlap them:

- The client cuts the time into windows. It needs no change to the API, but has to guess a density, and a wrong guess either
  wastes pages or makes one window of the whole job. Only reasoned about.
- A node prepares the next page. The client would have to come back to it. Only reasoned about.
- A page says where the next sixteen begin. Those matches are found twice, which is cheap now that finding reads no values.

With the third and four pages in flight, the benchmark gave 83,000 rows a second. The first figure was taken on shared cores and the
second on six of its own, so the gain is less certain than it looks. Twenty minutes later, with other
work on the store and the budget in between, it gave 139,000 to 202,000. A signed export still goes page by page, since each cursor carries the digest so far.

The goal of 3 million rows in 10 s is a gigabyte a second through one client, and was not reached.

## Rounds, on many nodes

On 64 machines the drill's export, which asks for one page after another, made 4,011 rows a second: 250 ms a page. We had put that down to
waiting twice for the slowest node. That was wrong. Counting rounds in the simulator, where work takes no time, showed 14 for a page. The merge
gave each group a quarter more than its share, about a quarter of the groups ran dry by chance, and it refilled each **alone**, as it met it. Scans and
first pages did the same.

The rows in hand show where the page ends at the latest, so a round now asks all the groups that are short of that place. That leaves two
or three rounds. For an export we wanted one:

| Option | Verdict |
| --- | --- |
| A node reads the next pages ahead and keeps them | Only reasoned about. The client must come back to it, and on three nodes the export would then have one node's floor in place of three |
| The cursor carries a guess at the density | Only reasoned about. Jobs write in bursts, so a guess either reads values that are thrown away or needs a second round |
| The cursor carries the versions at which the next sixteen pages end | Built. No group can then find too many, so it sends its rows with its matches |
| The drill uses the client's look ahead | Not done. It would help no caller that pages by hand, and would make the drill easier |

| Rounds for a page, with 12 nodes and 64 groups | Before | After |
| --- | --- | --- |
| An export's, of 250 rows | 14.1 | 1.5 |
| A person's, of 100 rows | 12.8 | 2.8 |
| A scan's, of 250 records | 13.0 | 2.1 |

```sh
go test ./internal/verify/sim -run FewRounds -v
```

The ends are only hints: a page that comes up short, as when the limit has changed, falls back on the merge. The look that finds them reads
those matches twice, so a group gives up where fewer than one change in sixteen matches. That replaced a limit of one second, which under
a tight budget would have thrown every look away. A first page makes no look.

The client also let its pages in flight run out before each look. It now keeps eight, and follows the look as soon as it has come. That was not measured alone.

A row's CPU hardly moved, and the profile is flat. Of 27 µs on busy cores, decompressing the whole value took 3.4, reading its block 2.1, its links 1.8,
copying it out 1.4, finding it twice 2.6, encoding 1.1, the socket 3.5, the client's decoding 2.8 and the collector 2. On six cores, 3 million
rows in 10 s allows 20. Sending values still compressed would save perhaps a third, but changes the API, and was not built.

## Values that stay packed

An exported row cost the servers about 18 µs, and the export was a tenth of the main job's CPU. For the drill's rows, 3.3 KB whole and about a third of that stored, we
put the floor at about 3 µs: reading and checking the stored copy, a share of three blocks' decompression, and one pass through the socket. That is arithmetic, not a measurement.

The same 1.7 million edits were exported from three idle nodes, three times each way in turn, on shared cores. Every run's values had the same checksum. The nodes' idle work is included.

| µs a row | Servers | Go client |
| --- | --- | --- |
| Before | 19.1; 17.8; 17.7 | 6.5; 6.0; 6.1 |
| An export gathers its records in its own memory, and not in the caches. Every interface gets this | 16.7; 16.4; 17.4 | 6.1; 6.1; 6.7 |
| And the Go client takes values as they are stored, and builds them itself | 11.0; 11.9; 12.7 | 9.4; 9.7; 11.6 |

So two thirds of what packing saves the servers is paid by the client. We kept it because the servers' cores are the scarce ones, and the bytes on the network fall too.
We had expected the client to come out even, as it copies less. Decompressing is a third of its time now.

A profile of the loaded drill showed something that no idle benchmark had: the nodes spent as long decoding rows from their peers as encoding them for the client, though each held every group.
A page that waited for its turn looked slow, so it was asked of another node as well, and the first was then avoided for 5 s. An export's later pages now wait a second before they ask another.

What is left is flat: gathering 25%, finding the matches twice 16%, packing 14%, the collector 7%, and encoding, merging and the socket 5% each. Rows that are encoded straight from the
blocks might halve it. At the export's gate that would save about half a microsecond a change, so it was not built.

## First pages over long histories

`recant-bench audits` asks thirteen kinds of question about keys with 2,000 versions each, through HTTP and the Go client, and checks every page. An audit that named keys always followed them.
So a person's changes to 100 such keys cost 220 ms of CPU, to find a few rows that the index listed. At 300 pages a second beside 50,000 changes, on six cores, the nodes refused pages as `overloaded`.

| Change | Gain |
| --- | --- |
| A group counts the index's blocks against the keys' versions, which their ordinals tell, and takes the shorter way. It looks again each time that the versions passed in vain have doubled | That page's CPU fell to 5 to 11 ms. The mix had a median of 13 ms, and a p99 of 69 and 85 ms. An earlier run, before other work on the log and the scheduler, had 178 |
| A group reports what it has applied before it waits for a barrier. With it, one term's index entries are stepped through and not sought, and a batch's names are compared once | Median 10.5 ms and p99 52 ms, in one run just before the 85. A page with no filter went from 12.7 to 7.6 ms, and one with few matches takes a round and about 1 ms more |
| [Bookmarks in each quarter of a cached block](audit-pages-bookmarks.patch), for the commit that added the patch | Lost. A look-up among 30-byte records took 22% less, and among 150-byte ones 9% more |

Pages of 1,000 rows of one key now make the p99, at about 40 µs a row: each row's revisions lie in blocks of their own. Pages of 100 rows had a p99 of 19 to 42 ms by kind.
