# Journal

Each page records a design decision: the problem, the options, what was measured or only reasoned about, and what went wrong.
Its figures date from that decision; current ones are in [the manual](../README.md#manual). "Harbor" is the insurer whose
workload [the drill](../docs/drill.md#the-work) models.

| Page | Decides |
| --- | --- |
| **Speed** | |
| [main-job](main-job.md) | The speed of the main job: an undo amid live writes and audits |
| [interfaces](interfaces.md) | Single edits on busy keys, and the gaps between interfaces |
| [overload](overload.md) | When a node refuses a batch, and what counts as load |
| **Replication** | |
| [leader-judges](leader-judges.md) | Why only the leader judges a write |
| [old-disks](old-disks.md) | How a restored or emptied disk is kept from voting |
| [membership](membership.md) | Who decides a group's members, and how replicas move safely |
| [scale](scale.md) | Relays, small parts of batches, and what runs on many machines showed |
| [time](time.md) | What a version is, and why one wrong clock cannot move it |
| **Storage** | |
| [byte-deltas](byte-deltas.md) | Storing edits as byte deltas, not merge patches |
| [storage-values](storage-values.md) | When to store a whole value, and how deltas fold |
| [storage-checkpoints](storage-checkpoints.md) | Checkpoints, copies between replicas, and damage |
| [storage-large](storage-large.md) | Data larger than memory, and restarts |
| [evidence](evidence.md) | Finding a replica or a change that was altered |
| [backup](backup.md) | Making rows and history agree at one cut |
| [more-groups](more-groups.md) | Dividing groups in a restore, and not while they serve |
| **Audit and undo** | |
| [audit-pages](audit-pages.md) | The cost of an exported row, the rounds for a page, and fetching pages ahead |
| [audit-summaries](audit-summaries.md) | Counting in bounded memory, and the change feed |
| [rollback-driving](rollback-driving.md) | Who schedules a rollback's work, and how it stops |
| [tracing](tracing.md) | Finding what was built on a bad value |
| [resolving](resolving.md) | Counting, filtering and settling conflicts in bulk |
| **Interfaces** | |
| [api](api.md) | gRPC buffers, streams, and decoding untrusted requests |
| [sign-in](sign-in.md) | Revocation, signing keys, certificates and fair shares |
| [client](client.md) | Sharing requests, keeping order and noticing silence |
| [imports](imports.md) | Running an import again, and choosing column types |
| [console](console.md) | A web console with no framework, in which text stays text |
| [local-processes](local-processes.md) | Knowing that a PID is still a local cluster's node |
| **Testing** | |
| [drill](drill.md) | Keeping the damage realistic, and landing the kill |
| [fault-suite](fault-suite.md) | Judging the promises from outside, on real processes |
| [simulation](simulation.md) | Running whole nodes under seeded faults |
| [starvation](starvation.md) | Timeouts that fed themselves on starved cores, and what staff see when a node returns |
| [libraries](libraries.md) | What we assume of gRPC, minio-go, Raft and Pebble, read against their source |
| [old-formats](old-formats.md) | Keeping stored data as a test that does not age |
| [bugs](bugs.md) | Each bug found, its cause, and the test that holds the fix |
