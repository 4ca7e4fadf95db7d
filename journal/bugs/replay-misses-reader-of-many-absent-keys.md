# A replay missed work that found many keys absent

- **Found by:** a tester (a model).
- **Showed:** An edit had found 100 keys absent. A replay created the last, and left nothing open.
- **Cause:** Past 1 KiB, or outside the token, such reads [were dropped](absences-refuse-old-programs.md).
- **Fix:** From format 6 they are widened to at most eight prefixes, stored as scans with `as_of` 1. A read set marks the first and last key of each span, which earlier releases read as two keys. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Those scans show in audits, and a search visits them. A replay doubts their writer for any key under the prefix.
- **Test:** `replay.TestAReaderOfManyAbsentKeysIsFound`, `readset.TestEveryAbsenceIsKeptOrWidened`.
