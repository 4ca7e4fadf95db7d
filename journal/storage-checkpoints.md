# Checkpoints, copies and damage

**The problem.** A group's history, heads, rollback cursors and log position must become durable
together, or a resumed rollback could revert twice. The Raft log already holds every recent entry, so
a second log would double the writes and the fsyncs.

**The choice.** Rows wait in in-memory B-trees. A checkpoint syncs the columns and ingests one table,
which holds the rows and each group's file lengths and unfinished blocks. The ingest is the only
commit point, for checkpoints and for copies alike. It cost 0.2 to 0.3 µs a change in `BenchmarkMix`, at
one checkpoint for 60,000 changes on 20,000 keys. With 4 million random keys (`BenchmarkRandomKeys`), the
slowest checkpoint of 64 MiB of rows took 0.9 s.

These were only reasoned about:

- *Pebble's memtable with its log turned off.* Pebble flushes when it likes, so heads could become
  durable ahead of the history that they point to.
- *Ending a block at each checkpoint.* Replicas checkpoint at different moments, so their files would
  differ, and a repair could not leave out the segments that the receiver already holds.
- *Keeping the open segment's index in the state row.* That is up to 100 KB for each column at each
  checkpoint. Reading the open segments at start rebuilds it and checks them too.

Pebble's `Get` skips the bottom level's bloom filters. An iterator that uses them cut a miss from 4.3
to 2.5 µs on 2.5 million random keys. It was not kept: it seeks in every level that holds the key, where
`Get` stops at the first, and the Harbor mix looks up keys that exist. That cost was not measured.

`vfs.FS` cannot truncate. A restart therefore writes over whatever followed the checkpoint, and a
footer is found through the state row rather than from the end of its file.

**What the tests found.** The damage test flips, shortens and removes each of Pebble's files.

- Pebble does not mark a table of the wrong size, or a lost format marker, as corruption. Both are now
  recognized by name. Calling every failed open "damage" would be simpler, but damage leads to a wipe,
  and a held lock or a newer format must not.
- Pebble's `OPTIONS` file has no checksum, and a flipped bit in it failed the start with a message about
  comparers. It showed only when the test ran 300 harms a file instead of 8. The file is now deleted
  before each start.
- Pebble takes a bad manifest record for a torn tail and opens an older state without a word. The
  `receipt` file was added for that, and the damage test fails without it.

**Do the tests bite?** Six faults were planted, one at a time: no sync of the open segment, no sync of
its directory, no sync of held segments before a copy, no receipt, and two ways for a slow reader to
put an old head in the cache. Five were caught. One of the head races passed the concurrent test, so
`TestASlowReadDoesNotCacheAnOldHead` now stalls a read at the disk, and catches both.

**Left as it is.** Pebble reports a failed manifest write through a call that must not return, so
that one failure is a panic rather than an error. The node stops either way.
