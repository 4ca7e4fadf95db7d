# A restore of an overtaken key discards a change that its review does not name (open)

- **Found by:** The model that fixed the rules of conflicts.
- **How it showed:** In a scenario on real nodes, a restore by key erased an older change that was not among the conflict's later actors and fields. Bulk restores skip such keys.
- **Cause:** A review names the changes from the onset on, and this one lies below it.
- **Fix:** None tried. It needs a walk of both lines below the onset.
- **Cost:** None.
- **Test:** `TestSpec/known_conflicts/overtaken`, which is expected to fail.
