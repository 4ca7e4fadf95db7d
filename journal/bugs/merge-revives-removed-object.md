# merge-revives-removed-object

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** A merge brought back one member of an object that a clerk had removed.
- **Cause:** The removal was taken apart into the leaves that the object still had, none of which the job had touched.
- **Fix:** A later change that creates or removes an object alters the object's own path.
- **Cost:** Fewer conflicts can be merged.
- **Test:** `TestSpec/resolves/merge`.
