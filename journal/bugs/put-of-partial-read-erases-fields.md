# A put built on named fields erased the others

- **Found by:** A model tester, on release 0.3.0.
- **How it showed:** A caller got one field over HTTP, and put it back with that reply's version and read set. The record lost its other fields.
- **Cause:** A partial read's set was the same as a whole one's.
- **Fix:** A set marks each record, or scanned page, that came with only some fields. A put with `if_version` is `invalid` if that is all that it declares of its key. The mark is a length spelled with a spare byte, which earlier releases read as the same length, so no format changes. A new kind of set would have broken the scans of released Go clients.
  A query's page is marked too, and stands for a part of any record under the index's prefix. Nodes mark those only after the finalize, since the Python editor of 0.3.0 declares them without its later whole read. A put that declares no read is meant to replace its record, and does.
  A second tester got a part past the check beside a query that had found nothing, a read of versions alone, or a whole read of an older version. None of those counts as a whole read now.
- **Cost:** A caller who reads a part and then the whole must send both sets. A put's sets are decoded twice. After a query of named fields, a put on any record under that prefix must declare a whole read of it. Python clients must be upgraded before the finalize.
- **Test:** `TestANodeRefusesAPutThatDeclaresOnlyAPart` and `TestANodeRefusesAPutThatDeclaresOnlyAQuerysPart` in `client`, and `TestRuns` in `python`.
