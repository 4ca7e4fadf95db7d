# A takeover's gap ends too early if the standby's clocks are behind

- **Found by** a model tester, before any release.
- **Showed:** With the standby's clocks 5 s behind, and its last second of log not fetched, 327 and 365 acknowledged changes were lost outside the gap in two runs. A feed was never told to drop them, and the plan said that 120 and 190 ms were lost. In another run, a save that was built on such a write was not flagged. With level clocks the gap had them all.
- **Cause:** The gap ends at the plan's time, which is the standby's own, raised to the last stamp that it has received. The regions keep their own times, and only a switch compares them. So it shows when the standby is behind by more than the time from the last lost write to the takeover. The status does not show that offset.
- **Fix:** A pull's reply carries the source's time. A node of the standby carries that forward on its monotonic clock, from when it asked, and keeps the lead over its own time in `log/standby.lead` for a restart. The plan's time is raised to the highest that any node reports. `Received` plus `Idle` was no substitute: it lacks the lag, and a restart forgets it.
- **What is left:** Nobody can know of a step of the first region's clocks after its last answer. A fenced disk that returns then widens the gap.
- **Test:** `TestTheGapHasAllThatIsLostIfTheStandbysClocksAreBehind`, in internal/verify/sim, with and without a reboot of the standby.
