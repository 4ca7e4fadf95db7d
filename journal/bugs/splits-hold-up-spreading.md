# A round of splits left groups hanging on one zone

- **Found by:** The fault suite's `TestShortFormWithMovingMembers`, once in CI, and then in 2 of 5 repeats.
- **How it showed:** A zone was lost, and three nodes joined within 0.2 s. A minute later a group still had two of its three replicas in one zone. Nothing was lost.
- **Cause:** The third node made splits due. None of the three could take a replica yet, so nothing was moving, and a round began. A round held back every move but repairs, and a busy cluster [rests 10 s after each split](../split-pace.md), so the new zone got its first shards after 64 s. The status's `shares_machine` was a false lead: it is true of every group in a local cluster.
- **Fix:** Replicas that share a zone or a machine are separated during a round too. No round begins while an empty node has yet to be heard, so one that joins and never starts delays it until that node counts as dead.
- **Test:** `zones_test.go` in internal/control/plan. The planner's random histories had missed it, as they let splits run at full pace. With splits held back, 4,000 histories now end in every zone; the test runs 40.
