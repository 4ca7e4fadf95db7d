# A trace with many declared lookups repeated one step for ever

- **Found by:** A model tester.
- **How it showed:** With 30,000 declared lookups and 24 groups on one node, a plan's `traced_to` stood still.
- **Cause:** The request with a step's scans went to one group at a time, so each was asked again only every 12 s. A group gave its work up after 5 s without a question.
- **Fix:**
  - That timer is gone. Work stops when the driver drops the step, or when the part is unloaded after two minutes.
  - Any request that a node's groups have in common travels once.
  - Scans and verdicts now keep to each group's share of a message, as reads did. By reading, enough of either would have passed the limit between nodes, at every attempt.
- **Cost:** If a driver dies and none follows it, a group works on for up to two minutes, within the trace's budget. Windows with many scans are shorter on nodes with large caches.
- **Tests:** `tracer.TestAPartWorksOnWhileItsDriverAsksTheOtherGroups`, `trace.TestScansCountTowardsWhatAWindowMaySend` and `trace.TestAGroupsScansAndVerdictsKeepToItsShareOfAMessage`.
