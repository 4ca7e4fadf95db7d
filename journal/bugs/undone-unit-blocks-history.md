# An undo of large records stopped audits and feeds for good

- **Found by:** A model tester.
- **How it showed:** A job created 900 records of 1 MB in one unit. After its undo, an audit with `before` or `fields` was always `overloaded`, and an export killed a node.
- **Cause:** A unit's limit counted only restored values, as did a linked restore's. A page held its first transaction whole, on a reservation of 11 MiB.
- **Fix:** A unit or a linked resolve may have 12 MiB of values before and after. A page reserves up to 32 MiB for its first transaction. It divides one that is larger, as 0.3.0 may have written, and says `divided`. Its cursor then names a member.
- **Cost:** The limit of 12 MiB is new, and holds from format 4. Without it a unit could have 1 GB of rows, which no reply can hold, so either it or whole pages had to go. A follower of the feed can see a part of an old, oversized transaction. A node of 0.3.0 refuses a cursor from within one.
- **Tests:** `sim.TestAPageDividesOnlyATransactionThatNoneCanHold`, `sim.TestAUnitIsHeldToTheValuesThatItReplaces` and `sim.TestALinkedRestoreIsHeldToAUnitsLimits`.
