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
| The same, with seeded type-assertion caches | 20 of 25. No gain, so it was dropped |

Plain Go was not measured. My guess for what is left is maps keyed by pointers, such as a context's children, whose order
follows heap addresses. That is not confirmed. Printing the log with `os.Stdout` made two failures vanish on replay, so
it now goes through `print`, and is on in both of the script's modes.

## What went wrong

- With preemption off, `-test.timeout` cannot stop a goroutine that spins. Three seeds ran for ten minutes. The script now sends `SIGQUIT`.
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
| 833aaf0 | 10,000 | No violation; seed 7485 spins in 5 of 12 replays |
