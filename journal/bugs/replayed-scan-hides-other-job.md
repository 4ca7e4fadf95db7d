# A replayed scan hid a second job's damage

Fixed. A function takes another branch in a replay, and counts the records under a prefix. A second job had deleted one of them. That job's rollback brought the record back, and did not list the count.

A resolve could not declare the scan at its true moment, as it might then have been tainted for its own rollback. So it [declared the rows](replay-hides-other-jobs-value.md), and a record that was deleted, or moved out of a lookup, has none.

Now a rollback's trace passes over the reads of its own replay's resolves (`tracer.kindOfOwnResolve`). No caller can forge one, and its functions were shown only good values. So a resolve may name bad versions:

| The value comes from | It declares |
| --- | --- |
| A new scan or lookup, however many steps back | That, at its true moment |
| A record whose good value is in a lookup, and whose stored one was not | Its stored version, since a trace goes by the places that records really had |
| A step's result that was newly read, or a stray | The version that the step really wrote, which stands for all that it read. That replaced a walk through all its inputs |

That alone settles a total of over 1,000 newly scanned rows. It does not help with the versions under a job's overwrites, to which no real read leads. Where those do not fit, `replay/widen.go` declares the ones that were current at one moment as one scan. Another rollback may then list the set for a key that lies between them.

Random days with a second job then showed one more hole, in 2 of 40. A reader of a stray ran again, made a new scan, and saved the same value, so it got no resolve to declare the scan. Such a value now counts as swayed, and its readers join the set. Before both fixes, at least 10 of the 40 failed.

Tests: `replay.TestAnotherJobsDeletionIsFlaggedWhereverAReplayCarriesAScanOfIt`, three of whose four cases failed before, and `TestATotalOfOverAThousandNewReadsIsSettledAndStillTraced`.
