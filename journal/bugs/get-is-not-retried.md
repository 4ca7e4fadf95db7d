# GetAsOf made one attempt

- **Found by** a model tester.
- **How it showed.** With one node cut off, every `recant get` failed.
- **Cause.** A `Get` fails in its records, which the client's retries did not look at.
- **Fix.** They do, and leave that node.
- **Cost.** None.
- **Test.** `TestAReadOfThePastLeavesANodeThatCannotServe` in client.
