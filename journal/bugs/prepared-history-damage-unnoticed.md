# Damage to prepared history passed a restore's last step

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** A bit that flipped while `prepared.history` waited left a cluster of one replica with unreadable history.
- **Cause:** Opening a store checks only a sealed segment's size.
- **Fix:** The last step scrubs one replica of each group. The cluster can mend the others from it.
- **Cost:** The last step of a prepared restore, in which writes are stopped, reads one copy of all history. Not timed.
- **Test:** `TestDamageToPreparedHistoryFailsTheLastStep`.
