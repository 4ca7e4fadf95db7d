# Lookups rested on rows that only the leader checked

- **Found by:** A model that read the journal, which admitted it. No cause of a missing row is known.
- **How it showed:** In a test that deletes rows. Any replica answers lookups, and a follower that lacked a row left its record out for good. So did any replica that lacked a row of the past.
- **Cause:** The daily check ran on the leader, and looked at the present alone.
- **Fix:** The check is a stage of each replica's scrub, for the present and three days back. `recant verify` makes it for every change on each disk. Rows only name candidates, so a replica adds what it lacks without the log. A lookup between the loss of a row and the next check is still short.
- **Cost:** Every replica, and not one, reads each indexed record once a day, with its versions of the last three days. `verify` reads each indexed change's value and the one before. Neither was measured.
- **Tests:** `TestAReplicaMendsItsOwnRowsOfThePresentAndThePast` and `TestTheScrubFindsAndAddsAMissingRow`, in internal/query/upkeep.
