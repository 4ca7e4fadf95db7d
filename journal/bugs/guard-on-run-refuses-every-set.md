# A guard that demands a run refused every resolve by `set`

- **Found by:** A tester (a model).
- **How it showed:** Under the manual's rule `conditional && run != ""`, no conflict could be set by hand, from the command line or the console.
- **Cause:** A resolve by `set` has no run, and cannot be given one.
- **Fix:** A rule sees the run `"resolve"` for a resolve that has none. Its rollback's ID already names such a change, which is what a run is demanded for. Nothing stored changes, nor do the limits. A field for a run would have needed a new format, and left the console refused.
- **Cost:** A write with `resolves` that settles a conflict passes such a rule with no run too. A leader of release 0.5.0 still refuses both.
- **Test:** `TestAGuardThatDemandsARunLetsAConflictBeSet`, in internal/tools/settler.
