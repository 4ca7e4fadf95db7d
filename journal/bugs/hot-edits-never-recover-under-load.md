# A backlog of edits of hot records never shrank

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** On four cores, three records took 900 edits a second. A minute after a restart and a pause they took 13 to 29, and the rest were `overloaded`.
- **Cause:** The line for a turn holds 256. Thousands more were refused, and asked again every few hundred milliseconds. A record takes one edit for each round trip of its turn's holder, which that crowd slowed.
- **Fix:** Eight of a client's runs wait for a key at its leader. The rest wait in the client, in order, and send nothing.
- **Cost:** A record's turns are shared more by client than by edit. Over 32 busy clients can still fill a line, but each has only eight that ask again. Python's threads each ask for themselves.
- **Test:** `TestABacklogOfEditsWaitsWithoutAskingAgain` in internal/verify/sim.
