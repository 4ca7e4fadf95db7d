# An export that spanned the upgrade from 0.1.0 was told that its cursor was damaged

- **Found by:** A model tester.
- **Cause:** Release 0.2.0 added the export's form to the digest in the cursor.
- **Fix:** A plain export also takes the digest without it.
- **Test:** `TestFromTheFirstRelease/an_export_under_way`, in internal/verify/compat/upgrade.
