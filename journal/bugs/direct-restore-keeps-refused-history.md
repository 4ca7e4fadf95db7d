# A direct restore kept the altered history that it had refused

- **Found by** a tester (a model).
- **Showed:** One run in a manifest was replaced by another cluster's. The nodes refused it. With the true manifest put back they were started again, and served the foreign values.
- **Cause:** Runs were loaded on the manifest's unsigned word, and only the last met the signed chain. The next start went on from the replica's stamp, and never looked at its chain.
- **Fix:** Before any rows are loaded, each replica's own chain must be the signed one. That holds however the earlier attempt ended.
- **Cost:** Such a node's folder cannot be used, and the restore is made again.
- **Test:** `backup.TestANodeServesNothingThatItLoadedFromAnAlteredManifest`.
