# After row 5,000, an import guessed at ambiguous numbers

- **Found:** a model tester saw `1.250` and `2,375` in a German file stored wrong by a factor of 1,000.
- **Cause:** cells beyond the sample were read by the lenient rule that is meant for `--type COLUMN=number`.
- **Fix:** an earlier change made such a row fail. Now all cells decide the type (see import-late-code-splits-column.md), so the import stops before any write.
- **Cost:** none of its own.
- **Test:** `TestARowIsReadAtTheEndOfALongFileAsAtItsStart` in internal/tools/intake.
