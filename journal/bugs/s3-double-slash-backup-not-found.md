# A backup under an S3 prefix with `//` could not be found

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** `backup create` succeeded, and `restore` found no backup.
- **Cause:** The server tidied an object's path and not a listing's prefix, and the command believed each PUT.
- **Fix:** Nothing is written under such a prefix. A backup succeeds only if the place lists its new pieces and its manifest.
- **Cost:** Two more listings for each backup.
- **Test:** `TestNothingIsWrittenUnderAPrefixThatServersTidy`, `TestABackupThatThePlaceDoesNotListFails`.
