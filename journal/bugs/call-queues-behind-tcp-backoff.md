# After a partition, calls queue behind TCP's backoff

Fixed.

- **Found by:** [The undo at full size](../undo-at-full-size.md). Five seconds after a zone's return, all jobs stood still for 4.5 s.
- **How it shows:** Two of the 30 or so nodes that handed groups back had over 150 forwarded calls waiting for the new leader, which was idle. One was held for about 1 s, and the other for 4.5. A job's batch has a part in every group.
- **Cause,** by the goroutines and the code: A connection for calls is tested only by a call that is 300 ms late. One that is given up sooner, as when its leader changes, leaves its bytes unacknowledged and the connection ready.
  TCP resends them ever more rarely. After the partition new calls queue behind them, and since the node now answers elsewhere, a failed ping is excused for each 64 KiB in that queue.
  In the next run, 55 s into a cut, 650 connections between nodes had backed off seven or eight times.
- **Fix:** A call replaces a connection on which Linux has resent three times in a row. That costs one `getsockopt`. Two later returns of a zone held no jobs up.
- **Turned down:** `TCP_USER_TIMEOUT`, which also ends a connection whose peer is only slow to read.
- **Left:** The other end's backoff cannot be seen. A reply that it holds back costs one ping, and it closes the connection after a minute of silence.
- **Test:** `peer.TestACallDoesNotQueueBehindWhatAPartitionLeftUnsent`, on real sockets. The simulation's network has no backoff, so it could not show this.
