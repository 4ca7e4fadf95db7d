# `backup check` and the archive's scrub could pass without reading the disk

- **Found by:** A model tester, from the code.
- **How it showed:** An object in a folder that had lately been written or read came from the page cache, so rot on the disk went unseen.
- **Cause:** Plain reads.
- **Fix:** A folder drops an object's cached pages before it reads the whole of it. That covers restores, and the read-back before history leaves the replicas.
- **Cost:** Those reads always go to the disk, or to the file server.
- **Test:** `TestAWholeObjectIsReadFromTheDisk`, which is skipped where the temporary folder has no disk.
