# A planned move by restore loses late writes (open)

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** What the old cluster acknowledged after the last backup was missing from the new one.
- **Cause:** Nothing makes the old cluster refuse changes.
- **Fix:** None yet. It needs a replicated state in which every group refuses changes, set before the last cut. The manual now sends a move to more groups through splits, which lose nothing.
- **Cost:** None.
- **Test:** `TestAPlannedMoveLosesNoAcknowledgedWrite`, which is expected to fail.
