# A replay misses work with no intent that found no record

Open. A bad premium keeps a payout from being created. Later work with no intent looks for the payout, and saves "not paid". The replay creates the payout, and leaves nothing open.

A read of a key that has never existed is stored only for work with an intent, so the reader cannot be found. Had the key once existed, the set would stay open as `no_intent`.

Give such work an intent. A fix is to store these reads for all work, which would cost every transaction that finds a key absent, and cannot cover past history.

Test: `replay.TestAReaderWithNoIntentIsFoundWhenAReplayCreatesWhatItMissed`.
