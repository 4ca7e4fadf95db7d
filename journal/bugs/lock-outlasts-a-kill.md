# A lock outlived its attempt by 7 s after a slow node was killed

- **Found by:** `recant-faults --restore --direct --transactions --split-into 4 --archive --per-round 8 --seed 1`, on a machine with three times as much work as cores.
- **How it shows:** n3 was slowed for 3 s and then killed, 21 s after the restore. A transaction that n1 led then took 7.5 s, and scans, audits and settings of its shards were `unavailable` meanwhile, across changes of leader. It ended, with `ok`, at the moment when n1's clean stop gave up waiting for its callers. The round failed `invisible-clean-stop`. No answer was wrong.
- **Cause:** A lock whose coordinator could be reached was left alone for the attempt's whole patience, even if the attempt had ended. That is 0.75 s and six rounds of the slowest node.
  The suite's slow node is stopped for up to 0.55 s at a time, which can count as both a trip and a sync, so the patience reaches 7.4 s.
  The step that frees the lock of a failed attempt is sent once, and a leader that is killed loses it. The next attempt then waits for its own earlier lock, and each new leader counts the age afresh.
  A coordinator that restarted at once left its locks for as long, against a promise of 2 s.
  The run's logs were not kept, so this is the cause that fits it. In the simulation the two cases held a read for 5.2 and 5.9 s.
- **Fix:** A leader with locks of over 0.75 s asks their coordinator which of those attempts have ended, in one call for each node and sweep. It treats those like the locks of a dead node. To ask the anchor's group early was always safe, so a wrong answer could only cost an attempt.
- **Not chosen:** Sending the freeing step again. That would help neither after a restart, nor when the step overtakes a late prepare.
- **Cost:** An entry in a map for each attempt. A coordinator of 0.4.0 cannot answer, so its locks wait as before.
- **Test:** `TestALockEndsSoonThoughTheStepThatFreesItIsLost` and `TestALockEndsSoonThoughItsCoordinatorIsBackAtOnce`, in internal/verify/sim.
