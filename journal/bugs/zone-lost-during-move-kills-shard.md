# Losing one zone during a move left a group down for good

- **Found by** a model tester, who lost a zone while one of its nodes was being drained. The moving group, and often the control group, never had a leader again.
- **Cause.** The leader added the new voter and removed the old one later. The new one is in the old one's zone, which meanwhile held two votes of four. The control group also passed through four seats.
- **Fix.** Voters change through a joint membership, and the control group changes size in one move. A doubtful replica's poll, the probes for reads and the checks for room each need both majorities. Entries keep their old type, and what Raft is told is worked out from the two memberships, so logs of format 1 still apply.
- **Cost.** A membership has one more field. For the moment of a joint membership, a read uses a probe and no witnesses.
- **Tests.** `TestNoMomentOfAMoveHangsOnOneZone`, `TestAMoveOutlastsRebootsInItsJointMembership`, `TestAPollNeedsBothHalvesOfAJointMembership`. The model of doubt now makes joint changes too.
