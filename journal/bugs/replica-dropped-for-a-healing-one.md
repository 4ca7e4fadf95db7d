# A whole replica was deleted on the word of one that was healing

- **Found by:** A model developer, following a model tester's lead about nodes that miss a split.
- **How it showed:** In the simulation, a node returned after its replica had been rebuilt, and reached only a holder whose disk had just been replaced. It deleted its history, though the two whole replicas might by then have been lost.
- **Cause:** A healing replica has the end of history, and so can match the chain without having the rest.
- **Fix:** Only a replica with all its history, undamaged, lets another be dropped. That holds for a split's heirs too.
- **Cost:** A replica that has left stays on disk until a holder is whole.
- **Test:** `TestAReplicaIsNotDroppedForOneThatIsHealing`.
