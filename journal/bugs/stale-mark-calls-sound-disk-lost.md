# A replaced disk's mark makes the current disk count as lost

Open.

- **Found by:** A model tester.
- **How it showed:** Two nodes were refilled on other machines, and later taken back to their first ones with their current folders. Nothing was served, and the recovery reported a gap.
- **Cause:** Any mark with a higher sequence is taken to show a loss, though a new log counts from zero.
- **Fix to try:** Start a refilled log above its predecessor, or name the series in the mark.
- **Tests:** `sim.TestTheMarkOfAReplacedDiskSaysNothingOfItsSuccessor`, which is expected to fail.
