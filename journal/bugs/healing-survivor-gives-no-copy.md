# A replica that lacked the start of history gave an empty one no copy

- **Found by:** A model, in the simulation, while building recovery.
- **How it showed:** The only survivor of a group was still healing. Its recovery was committed, but the stand-in logged `this replica is still fetching that part of history`, and the group had no leader until a whole disk returned.
- **Cause:** The source of a copy checks that its history begins with the receiver's, by the hash chain at the receiver's last stamp. For an empty receiver that stamp is zero, and the source looked it up in its first segment of change records. Healing fetches the oldest segments last, so the result hung on how far it had come.
- **Fix:** The chain at time zero is empty, and takes no reading.
- **Test:** `TestASurvivorHealsFromFencedHeirsThatItHasNeverHeardOf`, in internal/verify/sim. It now requires the recovery to finish, and writes to succeed, before the whole disk returns.
