# A restore that was killed among its renames could not go on

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Some nodes' folders and no token were left, and a repeat was refused.
- **Cause:** The finished stores were in the staging folder, which a repeat must delete, and the token was written afterwards.
- **Fix:** One rename commits the whole cluster, with its token, as `finished.cluster`. Every move after that can be repeated.
- **Cost:** None.
- **Test:** `TestARestoreThatStopsAmongItsRenamesGoesOn`.
