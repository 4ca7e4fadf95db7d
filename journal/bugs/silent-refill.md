# Two emptied disks refilled from a lagging third, in silence

- **Found by:** A model that tried what [another page](lost-majority-needs-whole-restore.md) admitted.
- **How it showed:** Stop n3. Write, and revoke a token. Leave n1 and n2 only their `node.json`, and start all three. Every write since n3 stopped was gone, the token worked again, and the status said whole.
- **Cause:** A replica that knew most disks to be empty or old waited only 2 s, provided that one voter was not doubtful. Such a voter has forgotten nothing, but it may never have had the writes.
- **A second way in:** A replica stopped counting as lost when its doubt ended, before it had caught up. If the only holder of its floor was then lost too, the census lowered the floor to the lagging third's log.
- **Fix:** A disk counts as lost until its log reaches its floor. While such disks are a majority, no doubt ends and no floor falls. The status says that most disks are empty or old. Putting one right disk back ends the wait with no loss, and so does an operator's word, which is recorded.
- **Not chosen:** To refill if the survivor is still the leader. It cannot show that the others did not elect another and take writes before they lost their disks.
- **Cost:** Two of three disks that are replaced at once need an operator, even if the third has everything.
- **Left:** Until an upgrade was finalized, the census knew only of empty disks and its own. That has [its own page](old-disks-refill-before-finalize.md).
- **Test:** In internal/verify/sim, `TestALostMajorityDoesNotRefillFromTheRest` and `TestADiskCountsAsLostUntilItHasCaughtUp`.
