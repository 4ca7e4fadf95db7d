# Late repeats of operators' calls

**The problem.** A resume, a lift or a change of a setting read its system record, decided, and wrote on the version that it had read.
That is safe against a lost reply, but not against an attempt that is held up: woken after its repeat and after a later pause, it read the
pause and undid it. The idempotency key was ignored. `TestALateAttemptDoesNotUndoALaterRequest` showed it in its first round, for
a resume, a lift, the second operator and a revocation.

## Options

| Option | Verdict |
| --- | --- |
| Find the key's digest in the record's history, as a conditional write does | Not enough. A repeat that finds nothing to do writes no version, and its late twin then acts. Writing a version anyway would fill a rollback's story with changes that changed nothing |
| Make the caller name the version that it saw | It breaks every caller, and a person would have to read before each pause |
| One table of requests in the control group | The note and the change would be in different logs, so a crash between them gives none or two. A pause would also need the control group |
| **A row in the retry table of the record's own group, in the same entry** | Chosen. It is atomic, expires with the other retry rows, and a split already knows how to share them |

A request is its subject, actor, key and what it asks. The same key with another action is a request of its own, as it already
was for nodes: a Go program may carry one context through creating, starting and pausing. The reason is left out, since a person who
types a command again may word it anew, and the first attempt would then be a stranger.

The sign-in policy goes through the ordinary write path, where each attempt builds another value on another version. So a keyed write of
a system record is recognized by its row alone. The node then reads the value back, as the version may be its twin's.

A token's ID is a digest of the request, and its record keeps the moment of issue. A repeat signs the same claims again. Issuing afresh
would have let a late attempt bring back a subject that had since been revoked.

For a write, `reads` and `run` are compared with the first change itself, which the repeat has loaded anyway. Adding them to the digest
would have cost every write a hash, made their order matter, and refused a repeat that crossed an upgrade.

A vouch is for a moment when shards are down, so no log can remember it. The vouched node keeps the last requests in a file.

## What remains

- An attempt that is held up for over ten minutes can apply again.
- A vouch can apply again if the node's disk is swapped for an older one in between.
- The control group forgets a key after 10 minutes, and the retry table after 10 to 20. A key that is used again for the same drain in between drains, and adds no second version to `_cluster/request/`.
