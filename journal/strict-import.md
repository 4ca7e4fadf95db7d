# An import refuses, and does not guess

The import wrote the rows that passed and reported the rest. So for each odd row it had to decide what had gone wrong: whether an empty
last cell was a spare separator or a split name, and whether a failed row, once corrected, would change a column's type. Each rule for
that drew a counter-example, and each counter-example a rule. Four wrong results were left, three of them with exit code 0:

| File | Result |
| --- | --- |
| `1,Smith,John,` under `id,name,note` | [Stored shifted](bugs/every-row-shifted-alike.md) |
| `2 Bob 01234` below numeric postal codes | [Numbers stored, and text after the correction](bugs/import-failed-row-still-retypes.md) |
| `3000,TRAILER,600` | [A record](bugs/import-stores-trailer.md) |
| Two files, one with `01234` | [One field with two types](bugs/two-imports-type-a-column-differently.md) |

## Options

| Option | Result |
| --- | --- |
| More rules | Not built. No rule tells `1,Smith,John,` from the sound `1,N1,x,` |
| Strict RFC 4180, with flags for all else | Not built. It refuses titles, semicolons and UTF-16, which have one reading, and still stores the trailer, which is well formed |
| Check only the rows' form first | Not built. It saves a read of each record, but a file that meets one existing key would still load by halves |
| Dry-run the whole file first, and let a rule of thumb only refuse | Chosen |

A rule of thumb can now cost a flag, but cannot choose a reading. Where none fires, a well-formed row is a record. So a trailer with an
ID and no known word, such as `3000,XYZ,600`, is still stored: nothing in the file tells it from data.

Stored types go by the majority of a prefix's first records, so that one `"n/a"` among numbers does not refuse every later file. The import
adopts the stored type only [where that had to be text](bugs/import-refuses-second-file.md), since otherwise it may be the mistake. JSON carries its own types, and is not compared.

## Cost

Seconds for 100,000 new rows of 21 columns, with one node and the command on three cores, the two builds taking turns:

| | Before | After |
| --- | --- | --- |
| CSV | 2.27, 1.87, 1.90 | 2.84, 2.85, 2.86 |
| JSON Lines | 1.81, 1.64, 1.83 | 3.11, 2.89, 2.67 |

Files whose rows alone end in a separator, or which a spreadsheet has padded unevenly, now need `--trailing-separators`.

The package went from 2,761 lines to about 2,450, less than expected. About 600 lines of inference went, but the comparison with stored records, the
new flags and their messages came in. Most of the rest reads encodings, quotes, numbers and lists of keys, and never guessed.

While the rule for a second header was being cut down, a one-column list `id,` / `IA,` / `ID,` silently lost Idaho as a repeated header. An old test caught it.
