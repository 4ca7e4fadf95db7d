# A refused stream lost its code

- **Found by** a model tester.
- **How it showed.** A node refused a stream as `overloaded`. The client said `outcome_unknown`, and came back after 5 ms.
- **Cause.** Only `unavailable` and `unauthenticated` counted as a refusal of the stream.
- **Fix.** So does `overloaded` before the first reply, with its wait.
- **Cost.** None.
- **Test.** `TestAStreamThatIsRefusedKeepsItsCodeAndItsWait` in client.
