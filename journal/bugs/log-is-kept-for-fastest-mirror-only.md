# The log is kept only for the fastest mirror

- **Found by** a tester (a model).
- **Showed:** A standby that was away for 8 s was told that its log was gone, with the disks nearly empty, and fetched copies.
- **Cause:** A leader kept one position for all mirrors, which only rose. A reader also gave up if the file that it had read was let go, though its next entry was in the next. And two "gone" answers of three were final.
- **Fix:** Each pull says what the slowest mirror lacks, and a split parent is kept until nobody has read it for 10 s. A reader moves on to the file with its next entry, which serves followers too. A mirror asks every replica and neighbour, and gives a silent one 10 s.
- **Cost:** One mirror that is down holds the log until it counts as dead, within the same quarter of the free disk. The first part needs format 6.
- **Test:** `TestTheLogIsKeptForTheSlowestMirror` in internal/verify/sim, and `TestAReaderOutlivesAFileOfWhichItHasAllItWants` in internal/replication/wal.
