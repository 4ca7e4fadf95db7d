# A replay kept all its saves until the node died

- **Found by:** a tester (a model).
- **Showed:** 5,000 reruns each saved 600 KB.
- **Cause:** A batch went on calling once it was full. Patched values, declared reads and the report's fields were not counted.
- **Fix:** A full batch makes no more calls, and its other conflicts go to a smaller one. The report's fields are listed only when sent. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Past 64 MiB of results, functions are called again after the survey.
- **Test:** `replay.TestAReplayStaysWithinItsMemory`.
