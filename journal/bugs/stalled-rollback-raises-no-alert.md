# A stalled rollback could raise no alert of its own

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test.
- **Cause:** The list of rollbacks fails while any shard has no leader, so one that no scrape had seen was not reported. Each term of the control group also began the stall's clock again.
- **Fix:** While the list fails, a rollback called `unknown (no list)` counts as stalled. A node keeps what it saw in its earlier terms.
- **Left:** A node that leads for the first time since the stall began starts at zero, so the alert can be ten minutes later for each such node.
- **Cost:** `RecantRollbackStuck` also fires after ten minutes of an outage with no rollback.
- **Test:** `node.TestAStallShowsWithNoListAndAcrossTerms`.
