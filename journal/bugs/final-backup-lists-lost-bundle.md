# A final backup listed a bundle that the place had lost

- **Found by** a tester (a model).
- **Showed:** The place lost one bundle. `backup create --final` and `restore --direct` exited 0, and the moved cluster lacked that history.
- **Cause:** Images were passed on from the last backup unchecked, unless new ones might be due. A direct restore looked for no bundles.
- **Fix:** Every backup looks for its images' objects, and leaves out an image that lacks one. New images are then due, and a final backup makes them before writes stop. A direct restore refuses an image with a lost bundle.
- **Cost:** One more listing of `bundles/` for each backup and direct restore.
- **Test:** `backup.TestNoBackupListsAnImageWithALostBundle`.
