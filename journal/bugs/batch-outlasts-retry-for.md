# A batch went on long past RetryFor

- **Found by** a model tester.
- **How it showed.** With a shard down, 100 writes to one key took 4 s each to fail, and the later ones landed without the earlier.
- **Cause.** When a write ran out of time, those behind it were sent again.
- **Fix.** They fail unsent, with its code.
- **Cost.** None.
- **Test.** `TestWritesBehindOneThatRanOutOfTimeAreNotSent` in client.
