# Running `TestHealingSeeds` until it fails

It once failed in 85 runs, and its output was lost. It replaces every disk, so that might have been a loss.
It was run again with each failure's output kept: on Go's ordinary scheduler, a process for each seed, three at once on three busy cores.

| Code | Seeds | Runs | Failed |
| --- | --- | --- | --- |
| Before the replay was redesigned | 1 to 3, as in CI | 306 | 0 |
| | 4 to 282 | 279 | 0 |
| Just after | 1 to 3 | 147 | 0 |
| | 283 to 383 | 101 | 2: seeds 289 and 301 |
| | 289 again | 16 | 14 |
| With the two corrections below | 289 | 47 | 0 |
| | 301 to 374 | 74 | 0 |

- **Seed 289** broke `replays-agree`: a replay left an account at 760, where the day without the job has 666. It has not failed since the replay takes in work that commits after its survey (`internal/conflict/replay/recent.go`). Nothing else in the replay or the workload changed between those builds.
- **Seed 301** broke `faithful-records`, and the checker was wrong. It wanted the read of an absent key on a write of that same key, which is never stored.

Both were in code that is newer than the lost failure, so they do not explain it. None of the 970 runs lost a confirmed write.
That failure's cause is still unknown: it did not recur in 453 runs of CI's seeds, and a rarer loss is not excluded.
