# An edit that had found over 10,000 keys absent could not save

- **Found by:** a tester (a model).
- **Showed:** It got `too_large` for its list of reads.
- **Cause:** The decoder's limit came before the absences were trimmed.
- **Fix:** They do not count toward it. The request's size bounds them. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** None.
- **Test:** `TestSpec/read_sets/absent_keys`.
