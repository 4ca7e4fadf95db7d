# A starting node's refusal left a write in doubt

- **Found by:** A model tester, from the code.
- **How it showed:** Its `unavailable` had no `Recant-After`, so the Python client and the console would take it for a proxy's reply.
- **Cause:** The handler that answers before a node serves did not set the header.
- **Fix:** It sends a token of zero.
- **Cost:** None.
- **Test:** `TestAStartingNodesRefusalIsKnownForANodes` in `httpapi`.
