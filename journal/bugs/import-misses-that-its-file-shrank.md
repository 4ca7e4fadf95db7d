# An import whose file was emptied meanwhile reported success, and stored a cut row

- **Found:** a model tester emptied a CSV file, as `export > file` does, during its import. Of 150,000 rows it wrote 48,167, the last with a cut amount, and exited with 0.
- **Cause:** wherever a read found the end of the file was taken for the end of the data. JSON Lines and `--keys-file` did the same, and a file that was written again could join halves of two rows.
- **Fix:** after each read of a regular file, named or on standard input, its size and time of modification are held against those that it was opened with. If they differ, the bytes are dropped and the command fails.
- **Cost:** one `fstat` for each read, which is of up to 1 MiB. A file that is only appended to or touched stops the import too. A writer that stands still throughout, or a pipe whose writer dies [between rows](piped-import-stores-cut-row.md), cannot be told from a whole file.
- **Test:** `TestAFileThatChangesIsReadNoFurther` in internal/tools/cli.
