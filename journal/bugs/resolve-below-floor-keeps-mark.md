# A new leader's first reads marked a record whose resolve was below the floor

- **Found by:** A model tester's record of calls under faults, with `--keep-local 2s`. A get showed a resolve and its rollback's mark together.
- **Evidence,** in seconds of one minute, from the nodes' logs and files: the resolve was at 24.6. By 27.5 the two followers had raised their floors to 25.2 and 25.4, and had evicted changes only up to 23.3.
  The leader was killed at 27.7, and the get began at 27.8. The trace's span for the resolve reached the log at about 28.9.
- **Cause:** Until a new leader has read its marks back, it looks each key up in the conflict index, and then walks the key's versions for a resolve that the index lacks. So does a leader with no room for marks.
  The walk stopped above the floor, though the version that was current at the floor needs no archive. It takes a trace that is further behind than `--keep-local`.
- **Not affected:** Lists, counts and resolves. They come from the trace, which reads history and never a mark. That cluster listed the conflict as resolved.
- **Ruled out:** The key was not open again: its next write was at 29.1. The index did not claim to be past the resolve, as its last save was through 23.0.
- **Fix:** The walk includes the version that was current at the floor. It no longer decodes a change's reads, which may lie in the archive. That is at most one more change read for each open key that is looked up.
- **Related:** [A resolve that only the archive can tell of](archived-resolve-keeps-mark.md).
- **Test:** `TestAResolveThatWasCurrentAtTheFloorIsFound`, in internal/conflict/index.
