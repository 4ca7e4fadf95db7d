# Writing only two formats

## The problem

Release 0.4.0 could share a cluster with 0.2.0 and 0.3.0, so each feature had up to three behaviours. The code compared format numbers about 70 times, in 31 packages, and 45 of the bug pages were about running beside old releases. One was open: [the rules of the trace changed under a restore in flight](bugs/restore-racing-finalize-hides-bad-value.md).

Now a build writes format 5, or 4 until the finalize, and code asks for a feature by name. The sweep deleted 939 lines and added 368, tests included.
Readers still ask about three old features: checksums in an identity, packed blocks, and what a split leaves. The last goes by the group's own format, since a split can be in an old log's tail, and every replica must make the same of it.

## Leaving an old format

| Question | Options | Choice |
| --- | --- | --- |
| Where does `--upgrade` lead? | To 5 in one step, or to 4 and then an ordinary finalize | To 4. There is then one path into format 5. And a node that wrongly takes itself for old can do no harm to a cluster in the middle of a rolling upgrade |
| How does a node know that it is old? | A marker file, the identity's format, or the layout's | The layout's, which the control group's leader raises. A marker would be a second truth, and an identity keeps the format in which it was made |
| What if only its folder is old? | Require the flag, or ask the peers | It asks for 5 seconds. A replaced disk must not need an operator |
| How does it tell an earlier build? | Probe the handshake with old protocol names, or add a field to the greeting | The field. Those names end with the epoch, so a fenced node would have passed for an upgraded one |

A wrong first design raised the format in each node's own view. The control group's leader reads the layout from that view when the versions match, so it would never have seen that there was something to commit. The view now keeps the committed format, and `ActiveFormat` has a floor.

The roll call itself was there for 0.1.0. It took any layout that a peer brought for proof of an upgrade, which does not hold of 0.2.0 and later.

The simulation had made old traces by running in format 3. It now sets `table.AsBeforeFormat4`, which four lines read. The alternative was to test retracing only on real processes, where a failover cannot be placed.

The day's grace for cursors under a replaced authority is gone. Nobody pages through a stop of all nodes.

## Tokens

Release 0.1.0 noted no issuer, and a revocation searched history for likely ones.

| Option | Verdict |
| --- | --- |
| Search at every revocation | Each would need every shard, and perhaps the archive |
| Revoke them all by ID at the upgrade | The policy is one record of 1 MiB, and they would be good until that was done |
| Refuse by the first issuer that a token names | Chosen. It needs no state, and holds from a node's first start |

Three kinds of token rightly have no issuer: the first, a rescue token, and the one that a recovery gives out. The last was nearly missed, and has any subject. It is known by the policy's `restored_at`, since whatever sets that has voided every token of 0.1.0.

That leaves tokens that 0.1.0 issued to `admin` or `rescue`, which look like the first. They have a record, and the first has none. So a finalize, or a correction of the claim, scans the records and revokes those by ID. Until then they are good, and revoking their issuer misses them.

Settings with no prefix let nobody in, so the code that told their users from jobs is gone too.
