# An archive folder that went and returned within one upload lost history

- **Found by:** A model tester, with one replica and 64 KiB segments. It swapped the archive's path for an empty folder for a few milliseconds, again and again.
- **How it showed:** Bundles were only in the empty folder, their segments had left the disk, and audits failed with "missing or altered". Three replicas lost no history, but one part of an index.
- **Cause:** The marker was looked for before and after an upload. Both looks passed if the folder returned in between, while the write and its read-back both went to the empty one. A node does not read its own uploads a second time.
- **Fix:** A read-back opens the folder once, and opens the marker and the object through that. So it finds only what lies beside the marker. This covers uploads, parts of an index, the scrub's uploads and each replica's comparison. Another look, or another read, would only have made the loss rarer.
- **Left:** Stray objects are still written under the mount point. Any that were lost this way are still there, and can be moved into the archive under the same names. That was not tried. Systems other than Unix follow the path again for each file.
- **Cost:** Two more opens for each read-back from a folder. Nothing changes for a bucket.
- **Test:** `archive.TestNothingCountsAsArchivedThatIsOnlyUnderTheMountPoint` and `shelf.TestAWitnessAndAnObjectInTwoFoldersAreNeverTakenForOne`. The tester's script lost history in its one run before the fix, and in none of three after it.
