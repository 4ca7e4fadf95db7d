# A replica with no leader answered for the past, unchecked

- **Found by** a model that read the manual, which admitted it.
- **Showed as** answers about the past from a replica that had just started, with the rest of its group down. Its disk could have been changed meanwhile.
- **Cause:** the router withheld a replica that had not compared its chain only once it had a leader.
- **Fix:** with no leader, it is withheld until a majority has agreed with it once since its start (`evidence/trust.go`).
- **Cost:** a lone survivor that is restarted answers nothing until a second replica is back. One that kept running still does.
- **Left as it was:** a replica that has a leader serves after a second, even if too few have answered. They may be healing, and writes would stop.
- **Test:** `TestAReplicaThatStartsAloneDoesNotAnswerForThePast`.
