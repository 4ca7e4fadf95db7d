# A restore that was killed in its last step had to start afresh

- **Found by:** The developers of release 0.1.0, who left it as a limit.
- **How it showed:** After a kill, `.restoring` had to be deleted by hand. If some replica had rows already, so had all the prepared history, while writes were stopped.
- **Cause:** The folder itself was the lock, and nothing said whose rows a replica held.
- **Fix:** The folder is held with `flock`. `preparation.json` names the backup whose rows are being added, and each page of rows takes one stamp, so a replica's stamp says where to go on.
- **Cost:** None.
- **Test:** `TestARestoreThatWasKilledAmongItsRowsGoesOn`, `TestTwoRestoresDoNotShareAFolder`.
