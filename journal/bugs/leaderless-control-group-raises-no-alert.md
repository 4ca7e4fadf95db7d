# A control group with no leader raised no alert

- **Found by:** A model tester, from the code of release 0.1.0.
- **How it showed:** With all nodes up and no leader there, nothing would be replaced or healed, and no alert would fire.
- **Cause:** `recant_shards_leaderless` counts shards, and that group has none.
- **Fix:** `recant_control_leaderless`, and the alert `RecantControlLeaderless`.
- **Cost:** None.
- **Test:** `TestAlertsUseMetricsThatANodeHas`, and `alerts_test.yml`.
