# A clone of the node with the highest ID served nothing, and did not exit

- **Found by:** A model developer, reading the code.
- **How it showed:** It ran on with no links, and knocked ten times a second.
- **Cause:** A twin was told only when it tried to take a link over, and that node never dials one.
- **Fix:** A knock names its process too, and a peer that has the link already looks at the node's address.
- **Cost:** None.
- **Test:** `TestATwinStopsAndTheNodeKeepsItsLinks`.
