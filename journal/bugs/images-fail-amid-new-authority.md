# Images failed while nodes signed with two keys

- **Found by** a tester (a model).
- **Showed:** In the second pass of a new authority, `backup create --images now` failed, and could say that the backup had been altered.
- **Cause:** The checkpoint had the key of the node that was called, and an image that of the replica that made it.
- **Fix:** The request names the checkpoint's key, and the replica signs with that one, as it does for rows.
- **Cost:** None.
- **Test:** `backup.TestImagesHaveTheBackupsKeyWhileNodesSignWithTwo`.
