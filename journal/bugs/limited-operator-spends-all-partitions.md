# An operator who was limited to prefixes could use up all partitions

- **Found by:** A model tester, on real processes. Release 0.3.0 has it.
- **How it showed:** Such a token added 100 partitions under its own prefix. No partition can be removed, so nobody could add another.
- **Cause:** The call checked only that the prefix was in reach, though it changes the cluster for good.
- **Fix:** It needs a token for all keys. Indexes are left as they were, as an operator can delete those.
- **Cost:** Limited operators must ask for their partitions.
- **Test:** The table of calls in internal/api/service/access_test.go.
