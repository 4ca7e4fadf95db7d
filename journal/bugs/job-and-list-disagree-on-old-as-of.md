# A job and a list with one `as_of` went by different rules

- **Found by:** A model that read the code.
- **How it showed:** On real nodes, after an upgrade from 0.3.0. A `keep` job with an `as_of` from before it was accepted, and went by the old trace. A list with that `as_of` went by the new one, and showed eleven conflicts that the job passed over.
- **Cause:** The job assumed that its review was from before the upgrade too. Nothing in an `as_of` says when the list was asked for.
- **Fix:** A new job with such an `as_of` is refused, whatever its action. One that had begun keeps to the old rules, which are the ones that it was reviewed by.
- **Test:** `TestRepairsThatHidBadValuesComeToLight` in internal/verify/compat/upgrade.
