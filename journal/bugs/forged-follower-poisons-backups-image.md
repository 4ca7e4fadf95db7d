# One follower's forged live state went into a signed image

- **Found by** a tester (a model).
- **Showed:** A follower's kits were altered, with good checksums. The backup and its check passed, and every replica of the restored cluster served the forged value.
- **Cause:** An image was read from one replica, and signed with no comparison.
- **Fix:** A majority of the group must give the same hash for each segment, for the heads, the index and the kits, before any of that is signed. [The design](../proving-a-backup.md).
- **Cost:** A second replica reads and hashes as much as the maker. Images need a majority up and whole, and format 6, so none is made between an upgrade and its finalize.
- **Left:** Images that 0.5.0 made, and the bundles that later ones take over from those, rest on one replica until a backup with `--full`.
- **Test:** `backup.TestNoImageIsSignedOnOneReplicasWord` and `store.TestAWitnessThatHasGoneOnConfirmsOnlyATrueImage`.
