# A split CSV cell that left no sign was stored shifted

- **Found by:** A model developer, as what remains of [import-shifted-row-passes](import-shifted-row-passes.md).
- **How it showed:** Under `id,premium,excess`, the rows `1,1,100,` and `2,1,200,` mean premiums of 1,100 and 1,200 with no excess. Each was read with a premium of 1, and no error.
- **Cause:** Some programs end every row with a separator, but not the header. Such a file has the same bytes, and was read as having an empty last column.
- **First fix:** Wider rows all failed if the first 1,000 rows gave a sign of split cells: half of those that are wider than the header have cells like `1,200` or `Smith, John`, or a row as wide has text in its last cell, or a narrower row leaves the last column empty.
- **What that left:** `1,Smith,John,` under `id,name,note` has none of those signs. No rule can tell it from the sound `1,N1,x,`.
- **Fix:** Every row that is wider than the header fails, and uneven rows below an empty last column stop the file. See [strict-import](../strict-import.md).
- **Cost:** A sound file whose rows alone end in a separator needs `--trailing-separators`.
- **Test:** `TestARowThatIsWiderThanItsHeaderFails` and `TestUnevenRowsBelowAnEmptyLastColumnStopTheTable`, in internal/tools/intake.
