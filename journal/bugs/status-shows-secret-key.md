# A mistyped file of profiles showed the archive's secret key

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** The parser's error quoted the line, and went into the status's advice, the log and `backup list`.
- **Cause:** Only one of that parser's errors was stripped of its line.
- **Fix:** [The file's own reader](profile-takes-next-profiles-keys.md) gives a line's number, and never its text.
- **Cost:** None. What a failing `credential_process` prints to its standard error is still shown, as it says what to do.
- **Test:** `shelf.TestAMistypedFileIsRefusedAndNotQuoted`.
