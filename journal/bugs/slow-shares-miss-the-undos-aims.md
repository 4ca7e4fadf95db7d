# One slow share keeps an undo from its aims

- **Found by:** [The model](../search-without-barriers.md#the-model) of 3 million targets among 2 billion records. None of this has been run on machines.
- **How it shows:** On 30 nodes the traces take 15 to 24 s, and the aim is 15. On 72, where calm is 7.1 s and the aim twice that, handovers to cold leaders every 5.5 s take 17.7 s, or 13 to 47 with other victims. A zone that is lost to cold leaders takes 27. With a node lost every 5 s, about one run in 100 takes just over twice.
- **Cause:** A group searches its own share on one core, and hears the log only afterwards. A new leader searches all of that share again, which takes ten times as long from a cold disk.
- **Why it is open:** Hearing beside the share needs two goroutines in one search. A cold share can be saved only by keeping its work on another node. [Both are redesigns](../digests-for-new-leaders.md).
- **Test:** `trace.TestHarborsUndoOnThirtyNodes`, and the cold cases of `trace.TestHarborsUndo`.
