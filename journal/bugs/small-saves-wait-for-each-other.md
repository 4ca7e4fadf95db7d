# Many rollbacks' small saves waited for each other

- **Found by** the simulation, before any release.
- **Showed:** With 110 old rollbacks and slow links, none had marked a late write after 8 s.
- **Cause:** To [keep a trace's saves from holding people up](../slower-in-memory.md), a group allowed four in flight, whatever their size. So 110 saves of a row or two took 28 commits, one after another.
- **Fix:** A save of under 1 KiB gives up its place once it is proposed. That page's timings are from before this.
- **Test:** `TestManyOldRollbacksComeToFollowTogetherAgain`, in internal/verify/sim.
