# A reader that saves after a replay is found only by the next one

Open. A replay creates a payout that a bad premium had kept from being written. An edit had looked for it just before, and saves "not paid" just after. Nothing is open. The same goes for a peek, a scan or a read set, and for any record that the replay changed and the trace had not flagged. A transaction's get is checked, so it is safe.

Replay once more when such work has ended.

## What has been fixed

It was worse in two ways. `replay/late.go` has both fixes.

- **No later replay found the reader,** since a replay began only from open conflicts. It now also begins from the links of the earlier replays' resolves, unless those have been undone. So it calls the functions of those sets again, and acts only on a set with a late reader. At first it acted on all, and a function that had been changed or left out then altered what was settled.
- **A reader with no intent that committed during the replay was found, and then dropped.** Its set had been written, so no conflict was left to stay open. Its keys now get a flag: a resolve that keeps the value and declares a bad version, which the trace takes for a tainted repair. That is an ordinary conflict. A later replay passes through the flag if it can run the reader.

A flag cannot be written outside the token's prefixes. Nor does it open a conflict if the reader's own key is the only damaged one that led to the stray, though the report names that key.

## What is left

The version that the reader declares is clean to the trace, which has long passed it.

| Option | Why not |
| --- | --- |
| Wait, and look once more | A read set never expires |
| Taint the swayed versions afterwards | Spans only grow forwards, and a read of version 1 has none. The result would depend on where steps begin |
| Check every declared read as it is written | Every write would pay for a call to another group |
| Give the trace each rollback's swayed keys, and taint their late readers as it does those of a gap's lost versions (`lookup.Losses`) | The likely fix. Every group needs the list before it passes a resolve, and so do the windows that complete rollbacks share |

None of them was built.

Test: `replay.TestAReaderThatCommitsAfterAReplayIsFlagged`. It also holds the next replay to finding the reader.
