# A power cut during a switch or a takeover forced a gap, though every disk was intact

- **Found by** a tester (a model), on release 0.5.0.
- **Showed:** All nodes lost power just as the first had stored the plan. Nothing served afterwards, and the only recovery named a gap in every shard and voided every token.
- **Cause:** A freeze logs where a mirror's store stands, though what came after its checkpoint is durable only on the tape. After the restart the store was behind that log, which for a voter shows an old disk. So the mirrors began the epoch as lost.
- **Fix:** That rule no longer applies to a mirror, or to one that has yet to follow its plan. It has promised Raft nothing. It is still in doubt after a reboot, and a log that is known to be old still counts as lost.
- **Cost:** None.
- **Tests:** `sim.TestAPowerCutAmidASwitchLeavesNoGap`.
