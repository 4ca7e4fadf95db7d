# bulk-restore-erases-unlisted-edits

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A `restore` of exactly one actor's conflicts erased two other people's edits.
- **Cause:** Only tainted changes were named on a derived key, though a restore discards everything from the onset on.
- **Fix:** While a conflict is open, every change on its line from the onset on is flagged, and so is in its detail, groups and filters.
- **Cost:** A hot key's detail lists more changes.
- **Test:** `TestSpec/intent/an_overwrite_and_an_edit_follow_a_derived_change`.
