# A part of the index of reads could leave for a folder that was no longer the archive

- **Found by:** A model tester, once, while it took the archive's folder away under load.
- **How it showed:** A node made the folder again, with no marker and one object under `indexes/`.
- **Cause:** The marker was looked for before a part was stored, and not after, as it is for history. The node would then drop its own copy, and have to build it again from archived history.
- **Fix:** A part gets its ticket only if the marker is still there afterwards. One that was lost this way is built again when it is missed, as before.
- **Left:** The stray object is still written, as a bundle's can be. Nothing refers to it.
- **Cost:** One small read for each part that is archived.
- **Test:** `archive.TestADerivedFileGetsNoTicketOnceTheMarkerHasGone`.
