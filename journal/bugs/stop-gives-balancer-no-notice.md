# A clean stop gave a balancer no notice

- **Found by:** A model tester.
- **How it showed:** Through Traefik with checks every 2 s, three clean stops failed 248 of 5,158 transactions.
- **Cause:** A node went from ready to a closed port.
- **Fix:** It fails its readiness and serves on for 5 s. A node on loopback gives none unless asked, since `recant local` has no balancer and stops nodes often. We also weighed giving notice only if something had lately asked: that cannot tell a balancer from a script that waits for a start.
- **Test:** `node.TestAStoppingNodeIsNotReadyBeforeItsPortsClose`.
