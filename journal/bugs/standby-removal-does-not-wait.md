# Removing a standby's node does not wait for its mirrors

- **Found by** a tester (a model).
- **Showed:** Three old nodes were removed at once while their successors had almost nothing, and `--wait-whole` passed each time. A takeover was then refused.
- **Cause:** The planner and a node's progress counted replicas, and not mirrors. `--wait-whole` asked for one whole mirror of each group.
- **Fix:** Both count mirrors, and a standby is whole only if all its mirrors are in step.
- **Cost:** A removal takes as long as the copies.
- **Test:** `TestAStandbysNodeIsRemovedOnceOthersHaveItsMirrors`, in internal/control/plan.
