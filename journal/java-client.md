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
