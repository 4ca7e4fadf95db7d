# Reading a long conflict list

## The problem

On 72 machines a million rows took 28 s in the drill, and the command line made 6,000 to 20,000 a second. The aim is 400,000 through every interface.

1. Each page loaded the rollback's record and asked its driver, even when its rows were at hand.
2. The Go client and the command line asked for 1,000 rows a page, and Python for 100, which were not read ahead.
3. A fetch was eight pages, and waited for the slowest group. What other groups had sent past that one's place was thrown away.
4. JSON went through reflection, and each enum's name was worked out afresh.

A row is about 50 bytes on the wire and 100 as JSON, so a link of 200 MB a second allows 2 to 4 million.

## The choices

| Question | Chosen | Turned down |
| --- | --- | --- |
| What does a later page ask of other nodes? | Nothing. The node holds the caller's place for 10 s | A streaming call. HTTP and old clients would gain nothing |
| How are slow groups hidden? | Each group keeps its place, and fetches grow eightfold up to 16 MB | A stream from each group. It cannot use relays, and by arithmetic gains little where the same machines stay slow |
| How are rows held? | Encoded, which is the same on the wire | Decoded, at about three times the memory and four objects each |

## Results

`BenchmarkListOnProcesses`: a million rows, 12 nodes and 144 groups on 16 cores, beside another benchmark. Slow stops two nodes for 100 ms in every 120.
These are thousands of rows a second, in three runs each, old and new by turns. The changes were not measured apart.

| | Calm, before | Now | Slow, before | Now |
| --- | --- | --- | --- | --- |
| The Go client's iterator | 137, 144, 159 | 567, 547, 531 | 104, 159, 158 | 559, 607, 689 |
| gRPC, with the largest pages | 527, 555, 555 | 673, 666, 684 | 560, 798, 565 | 592, 523, 534 |
| HTTP | 271, 251, 249 | 637, 607, 647 | 300, 365, 337 | 698, 700, 751 |
| The command line, as CSV | 97, 120, 119 | **409, 370, 324** | Not ended in time, 157, 133 | **372, 337, 359** |
| As JSON | Not run | 461, **316**, 438 | Not run | **371**, 489, 456 |
| Python | Not run | **281, 256, 275** | Not run | **264, 255, 270** |

Loopback has no round trips, so the first cause hardly shows, and large pages over gRPC gained little.
Since then a page is decoded on several cores, and the command line collects its garbage less often. One run of that, on another machine, gave calm and slow: the iterator 837 and 1,031, gRPC 1,111 and 1,114, HTTP 1,086 and 934, CSV 451 and 583, JSON 748 and 596, and **Python 313 and 327**.

## Callers that ask ahead

On 72 machines a page took 45 ms, of which the node had 15 to 20. The node and its caller each waited for the other.

- **The Go client** fetches the next page while its caller reads one (`ConflictPages`), and so the drill does.
- **Python** finds the cursor at the end of a reply's bytes, and asks for the next page before it decodes. A thread was turned down: `json.loads` holds the interpreter's lock, so its request would not go out.
- **The node** decodes a page's rows side by side in memory. By its profile there, that had been mostly misses of the processor's cache.

The same benchmark, calm, on 16 idle cores, old and new by turns, in thousands of rows a second:

| | Before | Now | What it has |
| --- | --- | --- | --- |
| gRPC, a page at a time | 909, 1,127, 1,030 | 1,159, 1,214, 1,290 | The node's change alone |
| The Go client's iterator | 709, 915, 1,081 | 1,122, 1,012, 1,075 | And its own, **which shows no gain here:** this caller does no work on a page |
| HTTP | 772, 1,092, 849 | 1,067, 958, 1,186 | The node's |
| CSV | 459, 547, 473 | 478, 626, 475 | The node's |
| JSON | 577, 538, 569 | 614, 585, 602 | The node's |
| Python | 272, 405, 311 | 551, 511, 538 | And its own |

On a machine with four times as much work as cores, no change showed, and CSV made 310 to 386 and Python 271 to 292.

## Left

- The first page still waits for the trace to reach the present, which was 13 s of the 28.
- A list with values reads four conflicts at a time.
