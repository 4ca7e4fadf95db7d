# With slow syncs, busy nodes elected no leader for 30 s

- **Found by:** The independent check of the promises, [once](limits-missed-on-a-starved-machine.md).
- **How it showed:** Every sync took 725 ms, and one node of three stopped answering. The simulation showed the same once it slowed all syncs, and kept six groups busy.
- **Cause:** A vote must wait for its own replica's earlier records. It also waited for the next sync, of other groups' records, and meanwhile made that replica's next message do the same. So each step of an election took up to four commits' time, and a voter gave up on a candidate that had won.
  And a replica's turn allowed a pre-vote one commit's time, where it may need two. So both became candidates, and split the vote.
- **Fix:** A message that needs no new record goes before the next sync. A turn allows for two.
- **Cost:** If the first in turn cannot campaign, the second waits for one more sync.
- **Measured:** In 36 simulated runs, a node was cut off, was killed or had its disk hang, with syncs of 725 to 1,025 ms. The longest time until all groups had a leader fell from 33 s to 18. A commit there takes 1.5 to 4 s.
- **Test:** `sim.TestBusyNodesWithSlowSyncsReplaceALeaderInOneTerm`.
