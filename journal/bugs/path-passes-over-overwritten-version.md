# A path passes over the version that an overwrite read and replaced

- **Found by:** A model tester, in 2 of 109 random histories. Release 0.3.0 does the same. **Open.**
- **How it shows:** An `overwrite` declares two tainted reads, of which the second is the version that it replaces. The conflict's path and its `because` go to the first, though the manual says that the replaced one is taken. The path is still a true chain to a target.
- **Cause:** By reading, the trace and `stepBack` take a change's reads in order. Only `if_version` puts the replaced version first.
- **Fix:** None has been tried. The trace and the path would have to change together, since they must agree.
- **Test:** `TestAPathTakesTheVersionThatAnOverwriteReplaced`, in internal/verify/sim, is expected to fail.
