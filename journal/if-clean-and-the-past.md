# `if_clean` and the past

## The problem

A lookup counts as reading a record that a bad job moved out of its range. So `if_clean` goes by values that a plain writer may not read.
Its answer came at once and left no trace, so twenty calls found an old salary by halving.

## Options

| Option | Why not |
| --- | --- |
| Sign read sets, so that only real lookups count | A real lookup of `salary >= N` asks the same question |
| Go by present values only | It passes a total that lacks the moved record, which is what `if_clean` is for |
| Count every marked record under the prefix | It tells nothing, but a job that spoiled premiums would stop every save that looked up a customer. It is used before the finalize, and for a field with no index |
| **Count a marked record for every lookup of a field that has changed** | Chosen. Lookups by the other fields stay exact |

None of the others was built. The chosen one tells a writer whether a marked record's indexed field has changed since just before the damage, and never to what.
The moved records are tried first, or the key in the refusal would tell which of them had been in the range.
