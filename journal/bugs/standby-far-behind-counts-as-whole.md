# A standby that is far behind counts as whole

- **Found by** a tester (a model).
- **Showed:** `--wait-whole` passed with a standby 57 s behind, and nothing said what held its cut. At another time the status said "could not take over" while `takeover` offered a plan.
- **Cause:** `--wait-whole` looked only at `ready`. The status sought a cut among most mirrors, and the takeover among any.
- **Fix:** `recovery.Stock.Takeover` answers both. `standby.Judge` says once why a standby is not whole, and the advice and the command line repeat that. The lag goes by the serving region's time, whichever node is asked. A mirror counts as caught up by the cut, and no longer by its own clock.
- **Cost:** `--wait-whole` also waits for mirrors that are moving or catching up.
- **Test:** `TestAStandbyThatIsFarBehindIsNotWhole`, in internal/verify/sim.
