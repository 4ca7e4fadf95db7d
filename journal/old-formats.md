# Stored data as a test

A kept data folder ages. Its token expires in a year, its retry records in minutes, and its layout names ports. Rewriting those before each run
would test an edited folder, and was only reasoned about. Instead the nodes run on the simulation's network and a fake clock, set from the archive's own date.

Comparing files would fail on every harmless change, so the archive has the cluster's answers, taken through the public calls. Two things could hide a failure:

- A node that cannot read its files fetches them from a peer. So every node is asked, and any warning fails the test.
- A checkpoint just before the crash would leave no tail in the log. So the test opens each store alone, and checks where it ends.

Within minutes the test caught a real change, to the rows of skipped keys. Of five planted changes it caught three: renaming the log's folder, the dockets' rows, and the
decisions' and the trace's rows together. Renaming either of the last two alone changed no answer, presumably because each stands in for the other once a rollback is at rest.

Ignoring fields with `protocmp` took 9.5 of a run's 11 s. Clearing them and using `proto.Equal` brought it to about 2 s.
