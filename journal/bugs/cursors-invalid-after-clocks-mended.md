# After the time was set back, nodes called each other's cursors `invalid`

- **Found by** a model tester.
- **Showed:** About one in five cursors and causal tokens that moved between nodes was "in the future".
- **Cause:** `Admit` measured its allowance from the physical time, while the versions ran ahead of that, and a node hears of the newest only with the next heartbeat.
- **Fix:** A timestamp within 250 ms of the newest version is waited for, for 500 ms, and then gets `unavailable`.
- **Cost:** None.
- **Test:** `TestATokenJustAboveVersionsThatRunAheadIsWaitedFor`.
