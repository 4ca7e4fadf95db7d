# Over 128 linked conflicts could not be repaired with `resolves`

Fixed. One wrong charge and 130 later payments on an account are 132 linked conflicts. Writing two of them was `invalid` ("write them all in one transaction"), and writing all was `too_large`: a linked set may have 1,000 keys, and a transaction 128 writes.

A transaction that settles a conflict may now have 1,000 writes, after the finalize. Raising the count was not enough:

- Each write of a transaction declares the versions that all the others replace. At 1,000 writes that is 27 MB of reads, against a limit of 3 MiB. Past 128 writes they are left out, as a linked `restore` has always done.
- The limit on writes was what bounded a transaction's rows in indexes. A large repair counts them toward its size, scaled so that 64 MiB of rows fill it.
- The check that a repair covers its set compared every key with every write, for each write. It now uses a map.

A repair's values before and after still come to 3 MiB at most, where a `restore` may have 12.

Test: `replay.TestARepairMayBeAsLargeAsALinkedSet`.
