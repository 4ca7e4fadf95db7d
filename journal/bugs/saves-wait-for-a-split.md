# Saves wait while a split makes its heirs

Open.

- **Found by:** The drill, while a cluster grew amid repeated undos.
- **How it shows:** Calls to a group's shards wait from its seal until its heirs lead. That was [1 to 3.5 s](../split-pace.md#waiting-saves), most of it for look-ups of marks, which [have since gone](../kept-marks.md).
  `weather.py grow` then gave saves a p99 of [127 to 253 ms](../slower-in-memory.md#nine-nodes), against an aim of 150.
- **Cause:** An heir starts only once it is whole and durable. In between lie the parent's checkpoint, a pass over its heads, the rows that undos wrote since the heirs were prepared, a copy of the open segments, and their syncs. So the wait grows with the group's keys, and with any slowness of the disk or the cores.
- **Fix:** None was built. Heirs would have to serve from their parent's memory and log before their own files are durable, and a crash would have to make them again from that log.
- **Test:** `TestASaveDoesNotWaitForASplitsFiles`, in internal/verify/sim, which is expected to fail. It holds the heirs' last step on every disk.
