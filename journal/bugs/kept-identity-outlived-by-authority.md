# After the authority was replaced, a disk could not be replaced as the runbook said

- **Found by:** A model tester, from the code.
- **How it showed:** A node with the `node.json` from the installation waited for its peers' clocks, and nothing said why they did not answer.
- **Cause:** That file is meant to stop working. But no step said to keep the new one, and a refused certificate was not logged.
- **Fix:** `authority only` and the manual say to keep a new copy, and a node logs a peer whose certificate is from another authority.
- **Cost:** None.
- **Test:** `TestANodeFromBeforeTheAuthorityWasReplacedSaysSo`.
