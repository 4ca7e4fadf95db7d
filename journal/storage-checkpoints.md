# Checkpoints, copies and damage

**The problem.** A group's history, heads, rollback cursors and log position must become durable
together, or a resumed rollback could revert twice. The Raft log already holds every recent entry, so
a second log would double the writes and the fsyncs.

**The choice.** Rows wait in memory, at first all in B-trees. A checkpoint syncs the columns and ingests one table,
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

## Taking heads out of the tree

**The problem.** In a profile of the standard drill at 60,000 changes a second, on a busy machine, `Apply` was 15% of the servers'
time. Putting heads in the tree was 4.9% and compacting them 2.9%. The tree's million strings also made each of the collector's mark
phases last about 90 ms. With single edits by 40,000 actors, index rows in the same tree were 23%.

**The choice.** Only a scan of keys needs heads in order, and it needs only the keys. So a key's first head still goes in the tree,
and later ones are appended to a flat list, which the checkpoint sorts. Look-ups go to the head cache, which `Apply` wrote to anyway. It may
not forget a head that is not stored yet, so those spill into a map when their set is full. Index rows are always asked for by exact name, so they
got a hash table. What stays in the tree has its text in 32 KiB chunks.

The work moved rather than vanished. In `BenchmarkMix`, applying fell from 2.7 to 2.0 µs a change, in single runs on a busy machine, and the
checkpoint's time, rests included, rose from 0.3 to 2.8. The sort was then about 3% of the main job, but it is off the Raft loop and it rests. Level 0 now gathers
six checkpoints and not two, and a look-up above the last row of retries is answered from memory, which had been 2.6%. These went in together and beside
other changes, so no run shows their gain alone.

Only reasoned about: a separate map of unstored heads, which would cost every look-up two more probes; and a skip list in flat memory, which
has no pointers but about twice the tree's cache misses.

The price shows when the head cache is far too small. With 3 million keys in a test's cache, the spill map was an eighth of the time.

**`Apply` no longer touches files.** Its 64 KiB writes took over 2 ms 350 times in a 45 s run, and as long as 42 ms under a memory limit. Some of
that was waiting for a core. A background goroutine already started the writeback, so it took over the writes and the creation of files. That also
removed a column's second file handle.

**Two bugs.** Hashed caches in huge pages made a new node's first few hundred keys each wait about 9 ms under a lock, so they have small pages now, and
batches preload their lines to hide the page walks. And the simulation found that Pebble creates the marker of a new manifest before the manifest's own name is
durable. The crash tests had covered checkpoints, copies and wipes, but not `Open`.
