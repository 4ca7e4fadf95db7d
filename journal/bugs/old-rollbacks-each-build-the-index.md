# Old rollbacks that caught up together could exhaust a node's memory

- **Found by:** A model, while scaling down [the run on 18 machines](../true-size.md#twenty-minutes) in which a node of 1.5 GiB was killed for its memory. That run left no profile, so this may not be its cause.
- **How it showed:** About 25 s after a zone's return, all three nodes grew from 700 MiB to over 1,200, and one to 1,386. Of its live heap of 930 MB, 620 were parts of the index of reads, half built.
- **Cause:** A look-up that finds no part builds one, and nothing kept others from building the same. The traces of old rollbacks were searching together, and each held its copy while it waited for turns.
- **Fix:** One look-up at a time builds in each group. The others read the history until the part is there.
- **Cost:** None was measured. To read a range takes half as long as to build its part.
- **Test:** `store.TestWhileOneLookUpBuildsAPartTheOthersBuildNone`.

Each node had 24 replicas, and the cache and heap limit of that run: 256 and 1,088 MiB. Its memory was watched, and not capped. The nodes and the drill shared three cores of a crowded machine.
The drill had 100,000 records, 1,000 past rollbacks and 32 job sessions, and offered 25,000 changes a second, over twice what was carried. One zone of three was cut off for 60 s.

| Build | Nodes | The largest node's anonymous memory at its peak, MiB |
| --- | --- | --- |
| `66d5457`, of about that run's time | 3 | 963 |
| Before the fix | 3 | **1,386**; 743; 881, with the zone stopped; 905, beside busy loops, where the drill did not finish |
| Before the fix | 6 | 747 |
| After it | 3 | 964 |

So it showed in one run of five, and the one run since proves little by itself. The cut alone added 100 to 250 MiB to the other nodes.
