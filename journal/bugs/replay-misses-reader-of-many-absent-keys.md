# A replay can miss work that found many keys absent

Open. An edit with no intent looks for hundreds of keys that have never existed, and saves what it found. A replay then creates one of them, and leaves nothing open.

A write with no intent [stores only about 1 KiB of such reads](absences-refuse-old-programs.md), and none outside its token's prefixes. A read set holds as many, with or without an intent. A transaction's gets are all stored.

Use a transaction, or a scan. A fix is to store the rest as one range that only a replay looks at, as an ordinary scan would be flagged for keys that it never read.

Test: `replay.TestAReaderOfManyAbsentKeysIsFoundWhenAReplayCreatesOne`.
