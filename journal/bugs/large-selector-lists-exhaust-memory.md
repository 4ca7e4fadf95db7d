# Thirty lists of a rollback with a large selector killed a node

- **Found by:** A model tester, on a build between releases.
- **How it showed:** With 96 groups and a selector of 10,000 keys, 30 calls of `GET …/conflicts` at a time ran a node of 3 GiB out of memory. So did 700 with 6 groups.
- **Cause:** Each call loaded the selector and sent it to every group, in waves of 48 MiB, and no share counted either.
- **Fix:** A method's waves share those 48 MiB, and shrink to one call when it is taken. A call about a rollback counts as 2 MiB in its caller's share.
- **Cost:** One caller may have 64 to 128 such calls at a node at once. Lists of large selectors take more round trips when they run together.
- **Test:** `TestWavesThatRunTogetherShareTheirBytes` in `route`, and `TestACallAboutARollbackCountsItsSelector` in `admit`.
