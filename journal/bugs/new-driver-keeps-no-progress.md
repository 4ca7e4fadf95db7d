# A trace whose driver kept changing never got on

- **Found by:** a model tester, on a build between releases.
- **How it showed:** with a fault every 4 to 9 s, a plan of 900,000 targets went back to 0 for seven minutes.
- **Cause:** a driver learns from its losses to save sooner, and to give up searching. It kept that only in memory, so each new one searched again, and then saved only after 512 MiB of windows.
- **Fix:** a driver that inherits a pass saves after its first window, and less often as it lasts. The pass's age counts as the cost of its searches so far.
- **Cost:** after a failover a trace has more and smaller saves, and may read all its history where a search would have done. That takes about twice the age of the pass at most.
- **Test:** `TestATraceEndsThoughNoDriverLasts` in internal/rollback/trace.
