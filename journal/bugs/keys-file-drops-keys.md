# `--keys-file` dropped keys, and a key's last bar

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Keys above a header were taken for titles, and `cover|7|` became `cover|7`.
- **Cause:** Any line above a header was a title, and every separator was trimmed from a line's end.
- **Fix:** A line above the header that is shaped like the table's keys is refused. A bar is kept. A second model tester found that whole rows above the header were still dropped (`sorted-keys-table-drops-rows`), so those are refused too, also by `import`.
- **Cost:** None.
- **Test:** `TestKeys`, `TestAnImportDropsNoRowAboveItsHeader`.
