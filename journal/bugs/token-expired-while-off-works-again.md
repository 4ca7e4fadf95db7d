# A token that expired while all nodes were off worked again

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** It was refused after the start. The nodes were restarted with their clocks two minutes back, and it wrote.
- **Cause:** The odometer of running time missed the spell off, so only the wall clock had ended the token.
- **Fix:** Each node also saves the agreed time at which the odometer read zero. Once it knows the time after a start, it raises the odometer to match, and saves at once. That also ended the leap at the return of a node that had run alone. Noting each refused token was weighed: it needs a write to the cluster for a caller who has no good token, and ends the same tokens in the end.
- **The first fix bred a bug,** `mended-clocks-end-good-tokens`, which a second tester (a model) found. After a start with the clocks behind, mending them passed for a spell off. A node that starts behind now keeps its saved time, so a later spell counts for that much less. `TestAStartWithTheClocksBehindEndsNoTokenOnceTheyAreMended`.
- **Cost:** If most nodes start with their clocks ahead, tokens [end early](token-ends-early.md). The spell counts for a week at most, so that one wild clock cannot end every token. So a token can still come back if it expired over a week into a spell off, and the clocks are then set back past its expiry. The first start after the upgrade has no saved time.
- **Test:** `TestATokenThatExpiredWhileAllWereOffStaysSo` in internal/verify/sim.
