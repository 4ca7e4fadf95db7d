# Disks with under an eighth of their reserve refuse revocations

Open. It is what remains of [spent-reserve-refuses-orders](spent-reserve-refuses-orders.md).

- **Found by:** A model developer, by reading, and then reproduced in the simulation.
- **How it shows:** With 100 MiB of a 1 GiB reserve free on most replicas, a revocation, a suspension and a pause are `unavailable`, and say why. A leaked token can read until there is room. Orders are taken again well before writes are.
- **Cause:** An order must be durable on a majority. Followers keep their last sixteenth for checkpoints and elections, and leaders leave as much again for what is in flight.
- **Fix:** None was built. These were weighed, by reading only:
  - To acknowledge an order that is only in memory would let a restart lift a revocation.
  - A lower bound for these orders alone would narrow the case and not end it, since a disk with no room can store nothing. Taking more of the reserve has [killed a node](backlog-fills-spent-follower.md) before.
  - A ballast file is that lower bound, with its room held against other programs. Once it is freed, whatever filled the disk can take it before the checkpoint does.
- **Test:** `TestTheFullestDisksTakeARevocation`, in internal/verify/sim, which is expected to fail.
