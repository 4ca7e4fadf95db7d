# A copy of a node's folder was let in beside the node

- **Found by** a model tester, who started a copy of n1's folder on a second machine. At 2c32cb6 acknowledged writes were lost.
- **Cause.** Each new connection replaced the last, so the twins took the links from each other, and each left doubt as if the other had stopped. Incarnation numbers had already ended the loss, and the script passed, but the twins still voided each other for as long as both ran.
- **Fix.** Each process draws a number, which its greeting and its links carry. The process at the node's address is the node. A process asks that address at its start and every 5 s, and a peer asks it before a second process may take over a link. The other process exits.
- **Cost.** A start waits for its own address, for 250 ms at most. A link begins with eight more bytes.
- **Left.** A clone of the node with the highest ID, whose name leads to its own machine, never gets a link and serves nothing, but is not told to exit.
- **Test.** `TestATwinStopsAndTheNodeKeepsItsLinks`.
