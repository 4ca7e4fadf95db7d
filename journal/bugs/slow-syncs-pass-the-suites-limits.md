# Two short fault rounds passed their time limits on a busy disk

Open. Each came once, in five runs of the short forms beside builds and other tests, at a load of about 100. No answer was wrong.

- `TestShortFormAcrossAGap`: a failover after a kill took 2.08 s, against a limit of 2. The process saw no stall over 50 ms. A closed connection starts an election at once, and a failover is about four syncs in a row. Slow syncs are only a guess, as the nodes' logs were not kept.
- `TestShortFormOfReboots`: a vouch had not finished after 10 s. Its error says that both nodes' syncs took 130 to 145 ms, and that one group had no leader yet.

The next step is to run both with the log's syncs delayed by that much.
