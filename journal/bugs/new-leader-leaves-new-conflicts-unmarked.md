# After a finalize and a change of leader, newly opened conflicts could stay unmarked

- **Found by:** A model, while it wrote a test for [finalize-leaves-new-conflicts-unmarked](finalize-leaves-new-conflicts-unmarked.md).
- **How it showed:** In the simulation. A rollback's new trace was saved part of the way, the group's leader changed, and only unrelated changes were left to trace. Reads lacked the mark of a conflict that the new trace had opened.
- **Cause:** A leader kept a trace awake only if it had itself seen that trace to be short of its goal. A new leader had seen nothing, so the trace slept through the rest, and no save switched the marks.
- **Fix:** At its first check of new changes, a leader looks up the goal of each rollback whose new index the group has begun.
- **Cost:** Up to three reads of rows for each rollback with an index in the group, once in a term.
- **Test:** `TestAQuietClusterMarksWhatItsNewTraceOpens`, in internal/verify/sim.
