# An interrupted `verify` deleted a forged file, and the next said Intact

- **Found by** a tester (a model).
- **Showed:** The caller went away after the node had found its forged live state. Only the node's log ever said so.
- **Cause:** The file was deleted as it was found, and the find was only in that call's reply.
- **Fix:** A note is synced to `data/diverged` before the file goes. It raises `RecantHistoryDiffers`, and each `verify` reports it until an operator deletes it. Clearing it once a reply was sent would not do: the reply here was sent, and never read.
- **Cost:** `verify` fails until the note is deleted.
- **Test:** `evidence.TestVerifyNamesAReplicaWithAForgedLiveState`.
