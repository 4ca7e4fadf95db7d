# A transaction once held its lock for 7.5 s after another node was killed

- **Found by:** `recant-faults --restore --direct --transactions --split-into 4 --archive --per-round 8 --seed 1`, on a machine with three times as much work as cores.
- **How it shows:** n3 was slowed for 3 s and then killed, 21 s after the restore. A transaction that n1 led then took 7.5 s, and scans, audits and settings of its shards were `unavailable` meanwhile, across changes of leader. It ended, with `ok`, at the moment when n1's clean stop gave up waiting for its callers. The round failed `invisible-clean-stop`. No answer was wrong.
- **Cause:** Not known. A lock whose coordinator can be reached is left alone for the attempt's patience, which a slow peer stretches and each lapse doubles, up to 16 times. That may be why no leader ended it, but does not say what the coordinator waited for.
- **Test:** None.
