# The console took every cell of a pasted table of numbers for a key

- **Found by:** A model tester, in Chromium on real processes.
- **How it showed:** Two columns of IDs and premiums were pasted with no header, and the rollback also reverted the records that the premiums named. A column of `1,001` and `1,002` reverted `p/1`. `--keys-file` refuses both.
- **Cause:** The console split several lines itself if their cells differed only in their digits, as those of any table of numbers do.
- **Fix:** Several lines go to the node as they are. So does a single line in which a comma may be inside a number.
- **Cost:** Several lines with several keys each are refused, and so is `101,102,103` with no spaces. One pasted row is still taken for a list of keys.
- **Test:** `console.TestAPasteThatMayBeATableOrOneNumberIsNotSplitIntoKeys`.
