# Reads of transactions' keys stalled for longer than the bound on locks

Open.

- **Found by:** The independent check of the promises, on real processes, with one fault at a time and far more busy threads than cores.
- **What happened:** After a node was killed, stopped, cut off or rebooted, reads of keys that transactions were writing stalled for 2.9 to 4.5 s. The bound is 2 s.
  It showed in four runs, two of them starved on purpose. In the worst, other keys stalled for 1.0 s. A lighter mix reached 1.4 s. No answer was wrong.
- **Cause:** Not known. An attempt's patience grows with the measured round trip and with its lapses (`run.attempt` in internal/txn), and a starved machine lengthens both. That would explain it, but no run recorded the patience.
- **Test:** None yet. The simulation holds the bound, but computing takes no time there.
