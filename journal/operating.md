# What operators lacked

## Problem

A missing replica, a lagging follower, a stuck rollback and a backup job that had stopped were all silent until something worse followed. An archive outlived its S3 keys. Auditors read CSV, and only JSON Lines was signed.
None of this is on a hot path, so the choices below were reasoned and not timed.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How far behind is a follower? | Each replica notes its commit index twice a second, in at most 256 notes. The lag is the age of the first note that the follower lacks | A count of entries means nothing to an operator, as an entry holds one change or thousands |
| Who reports rollbacks? | The control group's leader, when it is scraped, through the same list that the console shows | A timer would make an idle cluster work. Counters in the driver would be a second account of progress, to keep in step with the trace |
| When did a backup last finish? | The command tells the cluster, which keeps one row in the control group | The start of a backup is known without a new call, but a job that fails each night would then look healthy. A system record would add a change to history with each backup |
| Who writes the signed CSV? | The node, with the code that the command line's lists use, moved to `readable` | To sign a hash that the caller sends would let any auditor have anything signed |
| Where do S3 keys come from? | Only from a source that a variable names | The library's chain calls a metadata address when it finds nothing else |
| What is whole? | Each replica has applied what its group had at the look before | The state `follower` alone is true of a replica with seconds of log still to apply |
| Windows | The commands that run nodes are left out, and four small files stand in for system calls | A second program for clients would need `evidence` and `backup` cut loose from the store |

## What is left

- The list of rollbacks fails as a whole while any shard has no leader. A rollback that no scrape had seen by then is not reported as stalled, though the shards have their own alert.
- The time that a rollback has stalled starts again when the control group's leader changes.
- The cluster takes an auditor's word that a backup is whole.
- The builds for macOS and Windows are compiled and never run.
