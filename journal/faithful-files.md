# Reading files as they were meant

An import stored other data than its file held, with exit 0, and our own CSV came back with other keys. Each case was
reproduced as a test against the first release.

## Escapes in CSV

The writer escaped what a terminal or a spreadsheet would obey, and the reader undid only the leading apostrophe.

| Option | Result |
| --- | --- |
| Decode every `\uXXXX`, and double every backslash | Only reasoned about. It alters other people's paths, and every JSON value with an escape stops being JSON in a spreadsheet |
| Never decode a value, since the escapes mean the same in JSON | Only reasoned about. The bytes change, so a round trip adds versions |
| Quote a key that ends in a space | Only reasoned about. A spreadsheet may drop the quotes when it saves |
| Decode only the characters that the writer can escape, and protect a backslash only before one of those | Chosen. 20 seeds of up to 500 awkward keys and values read back exactly |

The cost: a value that was stored with the escape `\u200f`, and not the character, shows as `\u005cu200f`. An import restores it, but a
program that parses the cell as JSON gets other text. JSON Lines has no such case.

## Our own CSV reader

`encoding/csv` turns CRLF into LF inside quotes, and does not say which cells had quotes. Both are needed to keep a cell as written, so
`csv.go` reads rows itself, and a fuzz test compares it with the library. Its first version used `strings.Cut` and `TrimLeftFunc` on each cell,
and read 235,000 to 242,000 rows a second against the release's 287,000 to 291,000 (`BenchmarkRecords`, two cores of a busy machine). With
`IndexByte` there and in the check for exponents it reads 303,000 to 339,000, against 295,000 to 349,000 in the same minutes.

The text decoders write U+FFFD for bad bytes and report nothing. Refusing every U+FFFD would refuse valid UTF-16, so the decoder is stopped at each
place that spells one, and only the others are spoilt.

## An export's versions

A condition alone would stop a copy into an empty cluster, and a declared read would there name a version that never was. So the import first reads
which keys have a history, for rows with a version only. JSON Lines has the same hazard as CSV and gets the same rule, which breaks the
use of an old export as a restore: that now needs `--ignore-versions`.

## Footers

A list of labels cannot cover every language, and shape alone cannot tell `Total,5` from a record. Both are used, and a doubtful row fails with
a way to force it. It is never skipped. Two first guesses were wrong: a total with words beside it counted as an ordinary row and so turned off the
check by shape, and refusing `total` everywhere refused a table of counters.

Rewritten sample files found two more silent misreads: IDs saved as `1001.0`, and a total row in a list of IDs.

## Fields by value

Numbers are compared as digits and a power of ten, and never as floats, which would call two long IDs equal. Exponents are subtracted digit by
digit until the gap is too wide to close, as parsing them is superlinear. Two exponents of a million digits take 6 ms. Equal bytes are still checked first.

## Commands to paste

`$'a\nb'` is not in every `sh`, `"$(printf …)"` drops a last line break, and no shell passes a NUL, which a key may hold. So such a command has `--escaped`,
and the program decodes the escapes that its tables already show.
