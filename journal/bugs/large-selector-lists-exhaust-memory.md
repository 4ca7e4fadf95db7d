# Thirty lists of a rollback with a large selector killed a node

- **Found by:** A model tester, on a build between releases.
- **How it showed:** With 96 groups and a selector of 10,000 keys, 30 calls of `GET …/conflicts` at a time ran a node of 3 GiB out of memory. So did 30 previews, and 700 lists with 6 groups.
- **Cause:** Each call loaded the selector and sent it to every group, and no share counted either. A first fix bounded only the calls that ask all groups together, and a preview asks each by itself. Each group's part of a trace also kept its own copy, so 24 such plans took a node to 2 GiB.
- **Fix:** A call about a rollback counts as 2 MiB in its caller's share, and a list of rollbacks or resolutions counts the records that it reads. The copies for the groups queue for memory, as told in [audit-of-many-actors-kills-node](audit-of-many-actors-kills-node.md). A node's parts of a trace share one selector.
- **Cost:** One caller may have 64 to 128 such calls at a node at once. Lists of large selectors take more round trips, and in a flood most get `overloaded`.
- **Test:** `TestFewCopiesOfALargeFilterAreUnpackedAtOnce` and `TestANodeKeepsOneCopyOfAPlansSelector` in `node`, `TestACallAboutARollbackCountsItsSelector` in `admit`, and `TestALargeReadNeedsRoomInItsCallersShare` in `service`.
