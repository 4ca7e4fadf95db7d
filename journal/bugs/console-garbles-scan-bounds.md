# The console garbled a declared scan's lower bound

- **Found by:** A model tester, before the feature was released.
- **How it showed:** It showed `[object Object]`, and exported the same wrongly.
- **Cause:** Every member named `after` was taken for a record's value.
- **Fix:** The items of `scans` are read as plain JSON.
- **Cost:** None.
- **Test:** `TestAChangeShowsTheScansThatItDeclared`.
