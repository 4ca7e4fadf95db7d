# After a takeover, the old nodes fell silent for minutes to salvage

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** With 24 groups and 80 ms between the regions, the export came after 99 s. Meanwhile the nodes logged nothing, and the status called them down.
- **Cause:** A stopped node took its groups in turn. Each needs about 16 questions to a helper, and each question three round trips.
- **Fix:** It takes up to 64 groups at once, and logs that it is salvaging. The node is still stopped for those seconds, and the status then calls it down.
- **Cost:** Up to 64 handshakes at once for the helper.
- **Tests:** `sim.TestAFencedRegionSalvagesSoonAndSendsItsCallersOn`.
