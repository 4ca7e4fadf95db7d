# The Java client

**Problem.** A trial application of 92 lines needed 209 of workarounds, and 142 of those were a Java client.

**Choice.** A thin one, on the JDK's HTTP client and Jackson. Its view of a run is the Python client's, so it passes the same 2,000 scripts. It has no routes, turns, partial reads or `resolves`.
Without partial reads, no put can erase fields that were not read, which was a bug in both other clients.

| Trap in the platform | What the client does |
| --- | --- |
| The JDK sends a header's other characters as question marks | The actor goes in each write's body |
| `URLEncoder` does the same to half of a surrogate pair | That is `invalid` |
| A request's timeout ends when the headers have come | `TimedBody` limits the rest |
| Jackson's trees round decimals or strip their zeros, and fail on a huge exponent | `Json` builds the tree from the parser's text |
| Jackson saves NaN as a string, and reads 1.5 into an int as 1 | Both are `invalid` |
| `String.compareTo` goes by UTF-16 | Ranges compare code points |
| A list of results is easy to ignore | A job throws if any key failed |

Debian's Maven repository has the pom's versions under their real numbers, except Surefire's, which the test overrides. The pom has not been built against Maven Central.

## Speed

`scripts/time_python.py` and `scripts/TimeJava.java` do the same work and check each answer: one caller on four cores, three nodes on six, at `57663d94`. These are records a second, in the worst and best of three alternated runs.
Java's are from its third pass. In its first, before the JVM has compiled it, most lines have 50 to 90% of that.

| Record, batch | Client | Put a batch | Patch a batch | Read a batch | Patch one | Get one |
| --- | --- | --- | --- | --- | --- | --- |
| 200 B, 5,000 | Python | 23,000 to 24,000 | 38,000 to 43,000 | 52,000 to 59,000 | 500 to 570 | 1,500 to 1,600 |
| | Java | 51,000 to 70,000 | 53,000 to 89,000 | 142,000 to 161,000 | 440 to 520 | 1,100 to 1,200 |
| 2 KB, 500 | Python | 7,000 to 8,500 | 31,000 to 38,000 | 9,600 to 12,000 | 470 to 550 | 1,500 to 1,600 |
| | Java | 12,000 to 13,000 | 40,000 to 53,000 | 21,000 to 24,000 | 430 to 460 | 1,100 |
| 100 KB, 10 | Python | 210 to 240 | 2,400 to 2,800 | 270 to 350 | 460 to 540 | 360 to 460 |
| | Java | 250 to 310 | 1,800 to 2,100 | 350 to 400 | 260 to 300 | 170 to 360 |

Python sends single calls straight to the leader, which probably explains part of its lead there. The last row has so few calls that the JVM is probably still cold.

| Option | Outcome |
| --- | --- |
| Every get as `POST /v1/read`, so that no key is in a path | 150 to 170 gets a second, against Python's 1,270, on a busy machine. Now only a key that a proxy might tidy goes so |
| `executor(Runnable::run)` on the HTTP client | 1,150 to 1,350 small gets a second, and no clear change elsewhere. Left out, as one thread would then do all callers' TLS |

## A rolling restart behind a proxy

`scripts/java_behind_proxy.py` has eight callers use the example service, through HAProxy 2.6 with TLS on both sides, while each of three nodes restarts. The machine was busy with other work.

| Stop | Calls | Failed | Slowest |
| --- | --- | --- | --- |
| SIGTERM, with `--stop-notice 2s`; this run had every get as a POST | 6,105 | 0 | 0.3 s |
| The same | 2,925 | 0 | 0.6 s |
| The same | 3,241 | 0 | 1.0 s |
| SIGKILL. Each node was back before HAProxy took it out | 1,278 | 0 | 3.6 s |

In each, the payments added up, and history and the feed had exactly the saves that were acknowledged.
