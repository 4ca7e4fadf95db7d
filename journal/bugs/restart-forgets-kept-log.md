# A node that restarts forgets the log that it kept for the standby

Open.

- **Found by:** A tester (a model), from reading.
- **How it showed:** The standby was down while the serving nodes were restarted in turn. It then fetched copies, though the disks had room for the log. Nothing is lost, and it can take over from its old cut meanwhile.
- **Cause:** A kept file has a spare's name, so that no start reads it. Which entries it has, and which of those were committed, is known only in memory.
- **Why it stays:** The files also hold entries that were overwritten. To serve them safely, a start must read up to a quarter of the disk, or each group's terms must be stored. A copy carries only what the mirror lacks.
- **Tests:** `sim.TestTheLogThatIsKeptForTheStandbyOutlastsARestart`, which is expected to fail.
