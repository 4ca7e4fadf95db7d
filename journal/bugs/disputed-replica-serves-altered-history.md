# A disputed replica went on serving

- **Found by** a model tester, on release 0.1.0.
- **Showed as** forged values in every audit for 35 s, with the third node down.
- **Cause:** a dispute was only logged, and a replica served before its first comparison.
- **Fix:** the router withholds a disputed replica, and one that has started and found a leader but not yet compared (`evidence/trust.go`).
- **A trap:** the earlier comparison overtook the check for contradicted history, and had such a replica replaced. The simulation showed it. A diverged replica is now only withheld for its first half second under a leader.
- **Cost:** two replicas that differ serve nothing until a third decides. A restarted replica serves a round trip later, or a second later if too few answer.
- **Test:** `TestNoForgedValueIsServedWhileTheThirdNodeIsDown`.
