# A revoked operator's join token still admitted nodes

- **Found by** a model tester; the manual listed it as a limit.
- **Showed:** After its maker was revoked and the keys retired, the token admitted a node, whose rescue token gave every right back.
- **Cause:** A join checked only the token's MAC and expiry.
- **Fix:** The token's record names the token that made it, and a join checks both against the newest policy. A record of format 1 is judged by who wrote it and when. `token revoke --id` takes a join token's ID.
- **Cost:** A join needs the shard of the token's record. An operator's revocation by ID is kept 30 days longer. Ordinary tokens that a revoked operator issued still stay good, since revoking `admin` would otherwise stop every job.
- **Test:** `TestARevokedJoinTokenAdmitsNoNode` and `TestAJoinTokenEndsWithItsMaker`.
