# verify passed with the history files gone

- **Found by** a model tester, on release 0.1.0.
- **Showed as** "Intact" after every replica's segments had been deleted under the running nodes.
- **Cause:** it read through handles and footers that the node had kept.
- **Fix:** a digest reads each segment that begins in it by its name, from the disk, against its checksum (`Group.CheckStored`).
- **Cost:** `verify` and `checkpoint create` read the history twice, and `verify` may take a checkpoint of the store first.
- **Test:** `TestVerifyNoticesFilesThatWereDeletedWhileOpen`.

The test's first form failed once in CI, with "Intact". The first replica to notice had been mended from a peer that still had its file open, and
had then mended the others, so the answer was right. Under load, 4 of 288 runs mended some replica in that way. The test now counts the files that are still gone.
