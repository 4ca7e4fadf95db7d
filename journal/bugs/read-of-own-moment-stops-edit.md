# An edit that looked back at its own snapshot was left half done

- **Found by:** A model tester, in an unreleased fix.
- **How it showed:** With no other writer, a save, a read as of the edit's earlier snapshot and a second save gave `partly_applied`.
- **Cause:** That read counts as one of the present, and so contradicted the edit's own save.
- **Fix:** A state that the edit's own saves replaced contradicts nothing.
- **Cost:** None.
- **Test:** `TestAnEditMayLookBackAtItsOwnSnapshot` in `client`, and `TestRuns` in `python`.
