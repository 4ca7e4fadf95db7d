# keep-before-decision-blocks-revert

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A bulk `keep` during a pause left 28,000 bad premiums with 0 open.
- **Cause:** An undecided key is listed without its target. The resolve counted as a later edit, and had already settled the conflict that it caused.
- **Fix:** Resolves and resolutions are refused until the rollback is complete or cancelled.
- **Cost:** Nobody can resolve while a rollback runs or is paused.
- **Test:** `TestSpec/rollbacks/pause_and_resume`.
