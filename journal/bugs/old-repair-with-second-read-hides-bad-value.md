# An old repair that copied a tainted version stayed resolved if it also read another key

- **Found by:** A model tester, on the fix of [restore-brings-back-tainted-repair](restore-brings-back-tainted-repair.md).
- **How it showed:** Before the finalize, a put with `resolves` took its conflict's `before`, and declared that version and a clean record. The new trace found the version tainted, and left the conflict resolved.
- **Cause:** A resolve was judged either by its reads of other keys or by those of its own, never both.
- **Fix:** Both rules apply.
- **Cost:** None.
- **Test:** `TestRepairsThatHidBadValuesComeToLight`, with the key `copy`.
