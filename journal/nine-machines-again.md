# Nine machines again

**The questions.** Local nodes share one disk, and their packets cost little. So only separate machines can tell these.

1. With [room for reads](room-for-reads.md) and [cheaper new leaders](new-leaders.md), what do nine machines sustain for two minutes, checked, against 0.4.0?
2. Do the client's holds, or the bound on reads in flight, still leave a core idle?
3. What is carried with a zone cut off for 60 s, and what do people see?
