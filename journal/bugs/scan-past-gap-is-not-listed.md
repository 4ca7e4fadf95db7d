# A save that declares a scan which the old region answered after a takeover is not listed

- **Found by** a model, while fixing [the same for versions](writes-after-takeover-lie-past-gap.md).
- **Shows:** The old region serves on after a takeover, and answers a scan that has a lost write. A save in the new region declares that scan. It is listed only if a fenced disk returns and shows a gap around it. The same holds after a restore.
- **Cause:** A declared scan is a range and a moment. Past the gap, the moment is one of the new region's too, and nothing in it says who answered.
- **Not fixed:** Read sets could carry their epoch, but programs also declare scans outright, and that needs a new field in the API and in every client. To list every later scan would flag all sound work for good.
- **Test:** `sim.TestASaveOnAScanPastTheGapIsListed`, which is expected to fail.
