# A folder marker passed for another cluster's claim

- **Found by** a model tester, with an empty object named `claims/`, as some servers and consoles make.
- **Showed as** "that place holds the backups of cluster , and this is cluster …", after all history had been sent.
- **Cause:** every name under `claims/` was taken for a cluster's ID.
- **Fix:** a name that is no ID is passed over.
- **Test:** `TestAFolderMarkerIsNoOtherClustersClaim`.
