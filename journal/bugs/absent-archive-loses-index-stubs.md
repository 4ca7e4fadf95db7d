# An archive that was not mounted made a node forget its archived index

- **Found by:** A model tester, who saw it once on real processes.
- **How it showed:** The node deleted its stubs of the index of reads, and had to build those parts again from archived history.
- **Cause:** Any missing object counted as lost, even if the whole folder was missing.
- **Fix:** A part is lost only if the archive's marker is there. Otherwise the read is `unavailable`.
- **Cost:** One more request for each missing part.
- **Test:** `TestAnArchivedIndexOutlastsAnOutageAndIsBuiltAgainIfItIsLost`, in internal/store.
