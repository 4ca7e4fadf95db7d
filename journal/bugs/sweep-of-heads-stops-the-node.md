# A sweep of a large group stops its whole node

Fixed.

- **Found by:** [The undo at full size](../undo-at-full-size.md). It is very likely the stall that [changed leaders once a second](../where-time-goes.md#the-undo-of-040) in the run before, whose cause was not known.
- **How it shows:** "This process stood still", for 150 to 700 ms, on machines with no cores withheld, while the process grows by 50 to 150 MB. Staff wait, and past 600 ms the node's leaders are deposed.
- **How it was found:** A probe asked each node's `--pprof` for a trifle every 40 ms, and read its threads' states from `/proc` when the answer was late. Both times that it caught a long stall, two threads ran and 70 slept, as when Go waits for one goroutine that does not stop.
  The profile of allocations had one place with objects over 20 MB.
- **Cause:** The sweep appended a group's 14 million heads to one slice. Each growth copies up to 117 MB in one `memmove`, which cannot be preempted, into memory that these virtual machines back slowly. The allocation itself starts a collection, which cannot end before the copy. Goroutines that allocate meanwhile probably wait for it too, and a profile that stops the world makes all wait.
- **Wrong guesses:** that the collector was not involved, since its pauses were short. A wait to allocate is no pause. And that the heap's swings were the cause, when they only came with it.
- **Fix:** The heads are gathered in pieces of 8 KiB, and copied once, a piece at a time. In the same 135 s of the next run, no process stood still, where 47 had.
- **Test:** `store.TestCollectingCopiesLittleBetweenSteps`. Only a run at full size shows the stall.
