# Simulating whole nodes

## The problem

The restart rule, copies, checkpoints and rollbacks had never run together under faults. Real processes cannot lose
unsynced writes, take seconds for each fault, and repeat nothing.

## Options

| Option | Result |
| --- | --- |
| Pure cores stepped by one goroutine | Only reasoned about. It replays exactly, but would leave out the goroutines, gRPC and Pebble |
| Whole nodes in `testing/synctest` | Chosen. A seed took about 0.5 CPU-seconds with the collector on, and 0.6 to 1.2 in a fresh process with it off, on a loaded machine |

The profile is flat. The largest single part is TLS handshakes, at 10%.

The choice paid off in a way that I had not planned. Simulated time cannot pass while a goroutine is runnable, so a busy
loop hangs the seed. That found four loops that a real cluster would have shown only as CPU use.

## Replay

| Runtime | Seeds with the same fingerprint twice |
| --- | --- |
| Fixed streams for `select`, maps, timers and the run queue; a one-hour time slice; no collector | 11 of 64, under heavy load and with different command lines |
| The same, and no processor is taken away in a system call | 13 of 16; 22 of 40 on later code, with the cores saturated |
| The same, with seeded type-assertion caches | 20 of 25. No gain, so it was dropped at first |
| Seeded caches again, and no thread started before the test | 38 of 40, against 23 of 40 without, in alternate runs at 833aaf0 |
| The same, and no real CPU time in a status | 100 of 100 at 24f6be6 |

Plain Go was not measured. Printing the log with `os.Stdout` made two failures vanish on replay, so
it now goes through `print`, and is on in both of the script's modes.

To find what parted two runs, I printed at every goroutine switch the random stream and a hash of all addresses allocated so far.
Addresses always differed first, and the schedule thousands of switches later, presumably through maps keyed by pointers. Three things moved them:

- The main goroutine is locked to its thread during initialization, so the runtime starts others, two or three by chance, and allocates for each.
- Type-assertion caches grow on a thread's random stream, which contended runtime locks also draw from. This one is from reading the runtime.
- A status held the process's real CPU time, whose digits changed the reply's length.

Those comparisons kept the form of the command and the cores fixed. At a6812cc, moving seed 9120245 failed 3 of 3 replays on 18 cores, and passed 2 of 2 on two.
Measured again at 9308a85, the environment mattered most: with one more variable, 36 or 37 of 40 seeds took another course. A range exports two shell functions that a single
seed does not, so the printed command replayed only 2 of 20. With `env -i` in the script, 20 of 20 matched. The script now does that. Before it did:

| Compared, at `9308a85` | Seeds with the same fingerprint |
| --- | --- |
| One binary and environment, five runs on 8 or 10 cores | 39 of 40. Another pair of runs gave 29 |
| The same, on one core or on two | 33 and 28 of 40 |
| The same, with one more variable | 3 or 4 of 40 |
| `run.sh` on a range, and again on that range, with 1 to 18 cores | 12 to 19 of 20 |
| `run.sh` on a range, and then on each seed alone | 2 of 20 |
Why some seeds differ with nothing changed was not found.

## A spin in gRPC

Seed 7485 at 833aaf0 hung in 5 of 12 replays, and in 6 of 6 on another occasion. When a write to a connection fails, gRPC's writer closes its queue, but leaves
it to the reader to report the connection as lost. Until then each new call fails at once and is retried with no pause, which no option turns off.
The dump showed the readers runnable, behind the spinning call.

With one change, a preemption after 2^20 allocations in a turn, 9 of 9 replays passed. Eight were preempted, once each; in the trace that I read, a gRPC reader
ran within two switches. No other turn took over 4,254 allocations, so the patch now ends a turn at 65,536. A loop that waits for time to pass still hangs its seed.

A real node needs no fix. A socket that fails writes also fails its reader, which Go runs on another processor, or within a 10 ms time slice.
If a reader never learned of it, the ping in `peer.Call` would drop the connection after a second. That last part is only reasoned about.

## What went wrong

- With preemption off, `-test.timeout` could not stop a goroutine that spins. Three seeds ran for ten minutes. The script now sends `SIGQUIT`.
- I took every `*.log` file for the write-ahead log. Pebble has one too, and syncs it under its mutex, which stopped the clock.
- Pebble's `errorfs` does not wrap a reused file, and the log reuses its files. Hence the small wrapper in `simdisk`.

## Two failures that were limits, not bugs

Seeds first ran with no allowance at all. I added one for each of these after seeds failed.

- Two nodes that restart with the third down take the earlier of their two clocks. Versions lagged by 447 ms beside a clock
  that was 500 ms behind. That is the design, and the checker has a window for it, which the storm now reports. I extended
  the window by reasoning to a start over slow links beside a clock that is ahead. In that state a valid token can
  also be refused as `invalid`, where `unavailable` would be kinder.
- In 2 of 1,500 seeds a group stayed without a leader. A rebooted replica had taken as its floor an entry that only one disk held,
  and that disk was then damaged or emptied. From the inside this is the same as losing an acknowledged write, so waiting for
  an operator is right. `TestAFloorThatNoDiskHoldsNeedsAVouch` sets it up.

## Planted bugs

Seeds alone first caught all five, at seeds 3, 80, 104, 181 and 296. On later code they missed the skipped shard in 355 tries:
any one replica can answer an audit, so it takes a whole group out of reach for seconds. That case now has a scenario.

The bugs are in [bugs.md](bugs.md).

## The long runs

| Commit | Seeds | Result |
| --- | --- | --- |
| a88de28 | 4,512 | One violation, fixed in 212f9ee |
| 212f9ee | 2,156 | No violation. 17 passed the 20 s limit on saturated cores, and passed when run again |
| da90965 | 5,043 | Seeds 3099 and 4028 failed; both are in `bugs.md` |
| 833aaf0 | 10,000 | No violation; seed 7485 hung, through the harness (see above) |
| bcff4d0 | 10,000, and 500 with moves | No violation, with 7.9 million changes and 76,023 rollbacks in the 10,000. Moving seed 220372 passed the 20 s limit twice. Two runs with a longer limit, to tell slow from stuck, ended in 19 and 21 s; the limit was left as it is |
| f102c6d | 1,000 | No violation |
| a6812cc | 4,000, and 300 with moves | Moving seeds 9120168 and 9120245 failed; both are in `bugs.md` |
| 669a99f | 800 with moves | No violation |
| 2823f66 | 923 | No violation |
| 9459d1c | 2,500, and 400 with moves | No violation |
| 9308a85 | 3,000, and 500 with moves | No violation, in 3.9 million changes and 34,889 rollbacks. All six planted bugs were caught |
| 083df40 | 2,000, and 300 with moves | No violation, in 2.5 million changes and 22,559 rollbacks. All six planted bugs were caught |
| 54c22cb | 3,000, and 500 with moves | No violation |

The planted skip of a shard had stopped applying when the audit was rewritten, and nobody noticed, as CI does not run `scripts/planted.sh`. It was planted again in the new code.

## Real clusters under the race detector

With every package at once, 13 tests failed under `-race`. Most were writes that met a missed ping or an election, and the drill and the
workload fell short of their rates. Unchanged, on five cores of their own, `client`, `drill`, `evidence` and `faults/workload` passed in 29, 163, 24 and 6 s.
So did `rollback`, except that `TestResolutionResumesAfterCrashes` was in its last round when my three minutes ran out; it passed later on shared cores.
At a load average near 100 on 14 cores, `drill` and `rollback` still fail, so CI runs three packages at a time.
