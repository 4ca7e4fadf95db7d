# A node that restarted after the finalize called a good cursor damaged

- **Found by:** A model tester, on [the fix that gives a new authority a new sealing key](old-folder-seals-receipts.md).
- **How it showed:** The authority was replaced under 0.3.0. A scan began before the finalize, and a node restarted after it. That node answered the cursor with `invalid`, and the others accepted it. Auditors' cursors were not affected.
- **Cause:** Until the finalize, cursors are sealed with the first key. A node that started later did not open that one, since it may have leaked with the old authority.
- **Fix:** Such a node keeps a file, `reseal`, with the time of the finalize and a fingerprint of the authority's sealing key. It opens the first key for a day from then, through restarts, and tells the nodes that join. An authority that is put in after the finalize ends that at its third pass.
- **Rejected:** The same note in the layout. Earlier builds could then not read the layout that tells them that they are unfit.
- **Cost:** Where the authority was replaced before the finalize, the first key lasts a day after it, and a scan that rests for all of that day must start again. Other clusters have no such file.
- **Test:** `TestARestartAfterTheFinalizeKeepsCursors` and `TestAnAuthorityFromAfterTheFinalizeEndsTheFirstKeyAtOnce`, in internal/verify/sim.
