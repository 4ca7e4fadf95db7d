# A replay carried another job's bad value where that job's rollback could not see it

Fixed. Two jobs damage a premium and a rate. A step reads both, and writes a payout only if the premium is right. The first job is undone and replayed, so the payout is written, from the bad rate. The second job's rollback then had no conflict on it, and both said 0 open. Random days with two jobs showed it in about 1 of 40.

A trace follows declared reads. A resolve declared the version that it replaced, and what its own set's functions had newly read. That left out:

- all that a step read the first time, for a record that it had not written then;
- a new read, for the later sets that were computed from its result;
- what lay behind a replayed value that was newly read.

| Option | Result |
| --- | --- |
| Declare the versions that were really read | They are tainted, so the resolve would settle nothing. An exception needs a new rule in the trace. [Built later](replayed-scan-hides-other-job.md) |
| Refuse to replay beside another open rollback | The second job may be found only later. Not built |
| Declare the good stored versions that the value comes from | Chosen: `replay/origins.go`. A set whose values flow only as they did the first time declares no more than before |

The price was that a resolve declares 1,000 reads at most. After 1,050 overwritten premiums and a charge for each, the total of the accounts stayed open as `too_large`.

The second replay gave `no_intent` for the first one's resolves. It now gives `other_rollback`. One rollback of both jobs avoids all this.

Scans still left a hole. [Its fix](replayed-scan-hides-other-job.md) also lifted that limit.

Test: `replay.TestAnotherJobsValueIsFlaggedWhereverAReplayCarriesIt`.
