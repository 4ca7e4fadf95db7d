# A node that restarts after the finalize calls a good cursor damaged

- **Found by:** A model tester, on the fix that gives a new authority a new sealing key. **Open.**
- **How it shows:** The authority was replaced under 0.3.0. A scan begins before the finalize, and a node restarts after it. That node answers the cursor with `invalid`, and the others accept it. Auditors' cursors are not affected.
- **Cause:** Until the finalize, cursors are sealed with the first key. A node that starts later does not open that one, since it may have leaked with the old authority.
- **Fix:** None has been tried. A node could open the first key for as long after the finalize as a cursor lasts.
- **Test:** `auth.TestARestartAfterTheFinalizeKeepsCursors` is expected to fail.
