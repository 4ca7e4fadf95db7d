# A forged derived file changed answers while verify passed

- **Found by:** A model, by reading, after [a tester damaged such files](verify-passes-damaged-derived-files.md).
- **How it showed:** In tests of one store, with the checks that a replica makes for `verify`. Those checks passed, and gave the same history to hash, though:
  - with a forged part of the live state, a record of `000100` read as `999999`;
  - with a forged page of the index of reads, a look-up found 122 of 174 readers. A rollback finds its conflicts by such look-ups.
- **Cause:** Both are read in place of history, and only CRC-32C guards their contents. Whoever can write to a node's disk can compute that. `verify` compared neither with history. The scrub does so only for the live state above its floor.
- **Fix:** `verify` has each replica compare both with its history, names the replica, and deletes the files.
  - **The live state.** A reader takes only records and skip pointers from a kit, each under its version. So the check takes every kit apart into such claims, as the scrub does, sorts them, and reads history once, archive too. No kit stands in for history, not even below the floor, and the unfinished tip is finished first. Sweeps are kept out while the files are read, or one could move a forged kit behind the pass. A file with a bad block is read no more, since a pass stops there and a reader does not. After a find the caches of kits and values are emptied.
  - **The index.** Each part is read through its ordinary cursors. Its blocks must make up its range, its keys must be in order, and each page of counts or totals must be what history gives. Postings are in another order than history, so both sides are added up under a hash with a fresh seed.
- **Options not taken:**
  - *Check span by span, with the hashing.* A kit rests on records of any age, so each span would read the archive at random.
  - *Build each file again and compare the bytes.* A part's bytes depend on the order of its merges, and a kit from history alone takes seven random reads.
  - *Compare the replicas' files.* Each has its own parts, and a forger with all the disks would pass.
  - *Delete the files at each `verify`.* That names no forger, and makes every cold read slow until they are back.
- **Cost:** `verify` reads the change records once more, and the history that kits rest on. A group's check is one call, which begins again if it breaks off, and it needs 24 bytes of disk for each claim beyond a sixteenth of the cache.
- **Measured** by a model tester, on 3.4 million of the drill's changes, with three nodes on three shared cores. The runs were not alternated, and the machine was busy. Release 0.4.0 took 17, 22 and 22 s, and 48 to 60 s of CPU. This build took 30 s and 73 s of CPU before the finalize, and after it 26, 34 and 42 s, and 73 to 109 s of CPU. With an archive it took 42 to 55 s, and up to 87 s amid splits or load. No run named a sound file, nor did one while a disk refilled or the archive was away.
- **Left:** A find whose reply was lost [showed only in the node's log](interrupted-verify-hides-forgery.md), until a later fix. A forgery that was read and then taken back may stay in a cache, and leaves no trace on the disk. What was written from a wrong answer is history like any other. Nodes of 0.4.0 lack the call, so the check waits for the finalize.
- **Tests:** `evidence.TestVerifyNamesAReplicaWithAForgedLiveState`, and in the store `TestAForgedLivePartIsFoundAndChangesNoMoreValues`, `TestAnyWrongByteOfAKitOfArchivedHistoryIsFound`, `TestABadBlockHidesNoForgedKit` and `TestAForgedIndexPartIsFoundWhicheverPageIsWrong`.
