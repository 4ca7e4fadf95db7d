# The repeat of an old resolve cleared the mark of a conflict that had opened again

- **Found by:** A model tester, from an earlier tester's lead.
- **How it showed:** A key was resolved, opened again, and got a new leader. The resolve's repeat wrote nothing, but the mark went.
- **Cause:** A repeat cleared the mark as of its old version, and a new leader's marks were dated zero.
- **Fix:** Only the attempt that writes the resolve clears the mark, and a mark that is read back has the date of its key's state.
- **Cost:** None.
- **Test:** `sim.TestARepeatedResolveLeavesANewMark`.
