# Copies from the middle of a split are known to be lost, and their heirs are not

- **Found by:** A model that tested real nodes, and copied their folders during a split.
- **How it showed:** After the seal and before the heirs are made, one of three nodes dies, and the other two folders are copied. Those two finish the split and take writes. They get the copies back, and the third returns. The heirs served with no vouch and no warning, and without any of those writes. 0.3.0 does it too.
- **Cause:** The mark gave the copies away, but that makes only the groups on the disk lost: here the sealed parent. Its heirs were made afterwards and were merely doubtful, as after a reboot.
- **Fix:** An heir of a lost parent starts lost. The parent's state is in the log before it is divided, and a start asks it again, so a crash before the heir's first record changes nothing.
- **Cost:** Such heirs wait for an operator, as any group does with most disks lost. Nothing new is stored or sent.
- **Left:** A parent stops being lost once it has caught up with peers that are not in doubt. Heirs that it makes after that are merely doubtful, and poll those peers. No run has tried a second old copy before that poll ends.
- **Test:** `TestHeirsOfALostParentAreLost`, in internal/verify/sim, with and without the crash.
