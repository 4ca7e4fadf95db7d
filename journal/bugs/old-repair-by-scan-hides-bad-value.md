# An old repair that took a tainted version of its record from a scan stayed resolved

- **Found by:** A model tester, on the fix of [old-repair-with-second-read-hides-bad-value](old-repair-with-second-read-hides-bad-value.md).
- **How it showed:** Under 0.3.0, a put with `resolves` copied its conflict's `before` from a scan of that moment. The new trace found the version tainted, and left the conflict resolved.
- **Cause:** The rule for old repairs looked at reads alone, and a scan was always excused for the repair's own key.
- **Fix:** The rule holds for scans and lookups too.
- **Cost:** None.
- **Test:** `TestRepairsThatHidBadValuesComeToLight`, with the keys `draft` and `pair/2`.
