# A replay missed work with no intent that found no record

Fixed. A bad premium keeps a payout from being created. Later work with no intent looks for the payout, and saves "not paid". The replay created the payout, and left nothing open.

A read of a key that had never existed was stored only for work with an intent, so the reader could not be found. Now all work stores it, as version 1, and the set stays open as `no_intent`. That goes for a transaction's checks, for read sets, and for edits and peeks in the three clients.

| Option | Result |
| --- | --- |
| Leave open each set that would create a record | Nothing to store, but most branches create one. Not built |
| Store the read only under prefixes that a replay may write | Those are known only afterwards. Not built |
| Store it for all work | Chosen |

- **Work that only creates pays nothing.** The absence of a key that the same write or transaction writes is not stored (`records/absent.go`), since a replay looks at all that key's changes anyway. A write that declares no read does no more than before.
- **Other work pays for one more read,** [up to about 1 KiB](absences-refuse-old-programs.md). Only a transaction's first change stores it, as it carries no taint. On every change, 128 writes with 1,000 such checks passed the limit on size, and the spec's test of that failed.
- **Older history needs nothing.** Only work with an intent can create a record in a replay, only later readers matter, and intents begin with format 5. By then every node stores these reads. A client of release 0.4.0 still leaves them out of its edits and peeks, like any read that is not declared.
- **The upgrade rolls.** Release 0.4.0 takes version 1 like any version that never was. It compares a repeated write's reads with the stored ones, so a write's own absence is dropped only after the finalize.

Tests: `replay.TestAReaderWithNoIntentIsFoundWhenAReplayCreatesWhatItMissed` and `TestWorkThatOnlyCreatesWhatItFoundAbsentStoresNoRead`. Random days with such a reader failed in over a third of the seeds before.
