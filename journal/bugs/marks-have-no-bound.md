# A leader holds a mark for every open conflict in its keys

- **Found by** a model tester, from the journal and the manual's limits.
- **How it shows:** memory grows by 55 to 80 bytes for each open conflict in the groups that a node leads, whatever its size. A new leader reads them all back. No node has been seen to run out.
- **Cause:** a read consults only memory for its mark.
- **Still open.** Past a bound, reads would have to look the key up in the conflict index, behind a filter. That seeks in every pack, and with that many conflicts it would be most reads. It was not built.
- **Test:** `TestMarksTakeBoundedMemory` in internal/conflict/marks, which is expected to fail.
