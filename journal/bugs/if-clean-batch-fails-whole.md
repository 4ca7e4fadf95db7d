# One shard that was down failed a whole batch with `if_clean`

- **Found by:** A tester (a model).
- **How it shows:** 67 puts got `unavailable`, though one needed that shard.
- **Cause:** All the keys' marks were asked for in one call, whose error went to every item.
- **Fix:** They come from a get with no values, which fails key by key. A failure of the scans goes only to the items that have any.
- **Cost:** The check reads the keys' heads.
- **Tests:** `sim.TestIfCleanFailsOnlyTheItemsOfAShardThatIsDown`.
