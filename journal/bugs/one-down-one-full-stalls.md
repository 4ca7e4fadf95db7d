# With one replica down and another full, a group took writes that it could not commit

- **Found by:** A model developer, reading the code.
- **How it showed:** Writes hung until their deadline, and nothing could commit behind them.
- **Cause:** The leader counted a voter as having room unless it had said otherwise, which a dead one never does.
- **Fix:** While any voter is full, one that has confirmed no probe for a second counts as having no room, and writes are refused as `unavailable`.
- **Cost:** Such a group refuses writes as soon as the disk is nearly full.
- **Test:** `TestAGroupWithOneReplicaDownAndOneFullRefusesWrites`.
