# A list of conflicts could show part of a transaction across groups

Fixed.

- **Found by:** A model tester's record of clients' requests under faults, and then reproduced in the simulation.
- **How it showed:** A list lacked some of the keys that one transaction had tainted, and a status did not count them. A detail showed a conflict as open after its linked resolve had committed. A bulk job missed or skipped such keys.
- **Cause:** A member of a transaction across groups has a version above its commit time, by milliseconds as a rule, and by as long as a fault keeps its lock. Reads go by commit time. The trace's spans and counts went by version, so an `as_of` between the two missed the member.
- **Fix:** Spans stay by version. A reader asks every group for the last version that its moment shows, and waits for the trace to be saved that far. Each group's rows then come with a `trace.Moment`, which reads a key up to its late change, if it has one.
  A status cannot be had that way, as its counts are of the watermark itself. So each step also judges the changes that are late at its watermark, without taking them, and keeps their effect in the checkpoint, apart from the counts.
- **Cost:** One more call to every group for each page, detail or resolve. Each group reads the changes just past the moment, if a transaction was then under way. Neither was measured.
- **Turned down, unbuilt:** Moving the moment to one that no transaction straddles: under load there is none, and a caller's `as_of` must stay. Having the trace take events by commit time: saved spans would lie above the watermark, from which a new leader goes on.
- **It led to** [decisions shown early](conflict-list-shows-decision-early.md), which is fixed too.
- **Tests:** `TestAConflictListShowsAllOfATransactionOrNone` in internal/verify/sim, for lists, filters and bulk jobs. The trace's model checks the counts at each watermark. Details and previews have no test of this.
