# A JSON import built keys from IDs such as `1001.0`

- **Found by:** A tester (a model).
- **How it showed:** An update whose IDs a tool had turned into floats created `policy/1001.0`, and left `policy/1001` as it was. The same rows as CSV were refused.
- **Cause:** A number's text went into the key as it was.
- **Fix:** A JSON number with a fraction of zero or an exponent is refused as an ID, in `--keys-file` too. A string is taken as written.
- **Cost:** A file with the numbers `1.0` and `1.1` as IDs must give the first as a string.
- **Test:** `TestDoubtfulNumbersAreNotGuessed`, in internal/tools/intake.
