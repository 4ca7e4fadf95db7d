# A rebooted replica waited for ever for a member that had left

- **Found by** a model tester, after a power cut during a move. The replica stayed `doubtful`, and the next reboot stopped its shards.
- **Cause.** Its log ended in an uncommitted change of members, at a higher index than the membership that had overtaken it. The poll took that change for one that might yet commit.
- **Fix.** A logged membership with an older term, or no newer version, than the known one is ignored. It costs nothing.
- **Test.** `TestAPollIgnoresAChangeThatCanNeverCommit`.
