# A replayed scan can hide a second job's damage

Open. A function takes another branch in a replay, and counts the records under a prefix. A second job had deleted one of them. That job's rollback brings the record back, and does not list the count.

A resolve cannot declare the scan at its true moment, as it might then be tainted for its own rollback. So it [declares the rows](replay-hides-other-jobs-value.md), and a record that was deleted, or moved out of a lookup, has none.

From the code, the same holds for the rows of a scan by a step that did not have to run again, if a replay carries that step's result somewhere new.

Select both jobs in one rollback. A fix is to declare the scan as it was, and to have a trace pass over the reads of its own replay's resolves.

Test: `replay.TestAnotherJobsDeletionIsFlaggedInAScanThatOnlyTheReplayMade`.
