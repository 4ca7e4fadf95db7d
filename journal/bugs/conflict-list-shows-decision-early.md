# A list of conflicts could show a decision before it was made

Fixed.

- **Found by:** Reading the fix for [lists that showed part of a transaction](conflict-list-shows-part-of-transaction.md), and then reproduced in the simulation.
- **How it showed:** A transaction across groups committed, a rollback then gave one of its keys the outcome conflict, and only then was that key written. A list as of the commit called the key `edited`, where it was still `derived`.
- **Cause:** Such a key's spans are read up to its late change. The decision's span lay before that change, whose own span inherited the outcome.
- **Fix:** The reader drops the span between its moment and the late change, and the bits that it set (`History.dropDecision`). The key is locked for all that time, so the span can only be a decision. The counts were right already.
- **Turned down, unbuilt:** Having every decision wait for its key's lock, as a revert does. It is one line, but conflicts fall on the busiest keys. A chunk would queue for up to 200 of them in turn, and hold up the transactions on each, even in a plan.
- **Tests:** `TestAListShowsNoDecisionBeforeItIsMade` in internal/verify/sim. `TestALateChangeIsShownWithoutTheDecisionBeforeIt` checks four kinds of decision against the trace's model. Both failed before.
