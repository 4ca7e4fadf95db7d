# Every outage's error spoke of revoked tokens

- **Found by:** A model that traced why slow clusters served nothing.
- **How it showed:** Two seconds into any outage of three nodes, each request was told that the node "cannot tell whether the token has been revoked".
- **Cause:** The sign-in policy is the first thing that a request needs from the cluster, and its error did not say why that failed.
- **Fix:** That error and the router's now say whether a majority or a leader is lacking, and name the replicas that are out of reach or slow.
- **Test:** `TestAnOutagesErrorNamesItsCause`, in internal/verify/sim.
