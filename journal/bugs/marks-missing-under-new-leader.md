# A new leader's reads lacked `open_conflicts`

- **Found by:** The project's own journal, which the manual repeated as a limit.
- **How it showed:** After a change of leader, a record with an open conflict was read with no mark until that leader had read all its conflict indexes back.
- **Cause:** Reads consulted only what was in memory.
- **Fix:** Until an index has been read back, each read looks its keys up in it.
- **Cost:** For that time, a few row look-ups for each key read and each index that is left. A read fails if they do.
- **Test:** `sim.TestANewLeadersFirstReadsAreMarked`.
