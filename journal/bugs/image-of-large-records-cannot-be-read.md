# A backup succeeded with an image that could never be read

- **Found by** a tester (a model).
- **Showed:** 260 records of 1 MB followed 280 small ones. The backup exited 0, its check called a sound object damaged, and a directly restored node exited at its start.
- **Cause:** An object of kits ended only between batches, and a batch was sized by the one before. One had 330 MB. Any size was stored, and only 256 MiB were read.
- **Fix:** An object ends at any kit. A backup refuses to store one that is over 256 MiB. Objects of up to 1 GiB are read, for the images that 0.5.0 made. A batch that passes 8 MiB is begun again with fewer kits, in sweeps and for a healing peer too.
- **Cost:** None measured.
- **Test:** `backup.TestAnImagesObjectsStaySmallWhereLargeRecordsFollowSmallOnes` and `store.TestABatchOfKitsIsBoundedWhereLargeOnesFollowSmallOnes`.
