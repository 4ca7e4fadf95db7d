# The console took a gateway's JSON error for a node's

- **Found by:** A model tester, on a build between releases.
- **How it showed:** A gateway answered 504 in JSON after a plan had been made. The page said that it had not worked, and a second press made a second plan.
- **Cause:** A node's reply was told by its content type alone, so the error had no known code and the idempotency key was dropped.
- **Fix:** An error counts as a node's only with `Recant-After` and a code. Anything else is a lost reply.
- **Cost:** A proxy must pass that header on.
- **Test:** `TestAGatewaysErrorCountsAsALostReply`.
