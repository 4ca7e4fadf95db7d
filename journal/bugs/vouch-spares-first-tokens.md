# A vouch that ended the upgrade spared the tokens of 0.1.0

- **Found by:** A tester's reading of the change that refuses such tokens. No release had that change.
- **How it showed:** 0.1.0 issued a token for the subject `admin`. After the upgrade the power was cut, and a vouch finalized. The cluster was in format 5, its status asked for no finalize, and the token stayed good, with all that it had issued.
- **Cause:** Only the call `Finalize` looked for such tokens. A recovery or a vouch raises the format too.
- **Fix:** A node that joined before format 5 looks for them in the cluster's own name, once its layout has that format and a recovery. It tries until it has succeeded, and again at each start.
  To do it in the call that recovers was weighed. That call may end before the shards serve, and its own token may be among those to end, which must not hold up a recovery.
- **Cost:** One scan of the tokens' records at each start of such a node. A cluster that was created in format 5 never makes it.
- **Test:** `TestAVouchThatEndsTheUpgradeEndsTheFirstReleasesTokensToo`, in internal/verify/compat/upgrade.
