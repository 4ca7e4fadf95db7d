# A standby that returns node by node deletes its sound mirrors

- **Found by** a tester (a model).
- **Showed:** Six nodes were off for longer than `--replace-after`, and three came back first. The other three deleted their whole copies as they returned, and a takeover was refused.
- **Cause:** The planner moves a dead node's mirrors at once, and a node deleted a mirror as soon as its layout did not list it.
- **Fix:** It goes on mirroring until most of the listed mirrors are whole and have the cut. Meanwhile it counts for a takeover, and the others copy from it.
- **Cost:** Its disk is freed later.
- **Test:** `TestAMirrorThatWasGivenUpIsKeptUntilOthersHaveItsGroup`, in internal/verify/sim.
