# On a busy node an undo and pages could leave jobs, exports and the trace no time at all

- **Found by:** the model that looked into an undo of 22 million keys, and into audits that were held at their floor.
- **How it showed:** in a simulated scheduler where people leave 30% of the core, the trace, exports and jobs' batches had no turn in 10 s. On real nodes of one core, an undo of 4 million keys had seconds in which only staff's saves were written, which fits. That run was not repeated with the fix.
- **Cause:** the classes that were owed their reserves went in a fixed order. If people left less than the reserves come to, the first ones were always owed.
- **Fix:** the class whose reserve has gone unused for longest goes first.
- **Cost:** on such a node, people's pages and reverts give up part of their reserves to the others.
- **Test:** `TestNoClassStarvesWhenTheReservesCannotAllBeMet` in internal/sched/budget.
