# Where the time goes at full size

## The questions

One machine has disk and memory for about a twentieth of Harbor's 2 billion records and billion changes. Its processes also share cores, so no node is ever last because of its machine.

1. **How long does each phase take at full size, against the least that the machines need?** Which machines finish last, and why?
2. **Does the undo of 3 million changes end within 60 s?** If not, which of its steps take the time, and are the machines busy or waiting in them?
3. **Are the answers right?** [The last run at this size](true-size.md#two-billion-records) ended before its check did.
4. **Why was work dropped with no fault,** and why did some saves wait 23 s?
5. **Why does a node with cold data leave a core idle while work is dropped?** That needs nine machines, each with its own disk and cores.

The smallest cluster that holds the data has 72 servers, with 14 GB on each and room to compact, and 25 clients of 32 GiB for the checker's log.
