# Before the finalize, a reordered repeat can be `invalid`

Open while a cluster is in format 5. A transaction with no intent declares over 1 KiB of absent keys, and is repeated with those in another order. It is taken for another request, as in release 0.5.0. So is a single write, if that release leads its group.

That release keeps the absences that come first, and stores their hash. A node that sorted them would break the repeat of the very same bytes through a node of the other release, which is the likelier case. The clients repeat the same bytes.

Test: `replay.TestARepeatMayBeReorderedBeforeTheFinalize`.
