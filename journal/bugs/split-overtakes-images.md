# A split made `backup create --images now` fail

- **Found by** a model tester, before any release.
- **Showed:** On real processes, with `--least-groups` just raised: exit 1, "is whole, but has no new images: not_found: group 10 has been split". The backup itself was sound. With `--images due` the command passed, and stored none.
- **Cause:** Images were asked for by the groups of the backup's checkpoint, and a group that has been split gives none.
- **Fix:** The command takes another backup. If that has more groups, the heirs keep any image that their parent had given, and only the rest are read. Starting all of them again would have repeated hours of work at each split. So one backup can name several folders in `images/`.
- **Test:** `TestImagesOutlastASplit`, in internal/tools/backup.
