# Over plain gRPC, an empty list in a filter matches everything

- **Found by:** A model tester, from reading the code. **Open.**
- **How it shows:** A program with its own stubs audits an empty list of keys, and gets every change that its token may see. A rollback's selector and a resolution's filter have the same form. HTTP and the project's clients refuse such a list.
- **Cause:** In protobuf an empty list and an absent one are the same bytes.
- **Fix:** None that keeps sound programs working. A program that means every key, and one whose list came out empty, send the same request, so a node must answer both alike. Lists in messages of their own would help only once the present fields were refused, and so would [a header like that for grants](grpc-empty-prefixes-grant-all-keys.md). Either would refuse nearly every audit and rollback of every released client, as nearly all leave some list out. A widened filter shows nothing that the token may not see.
- **Tried:** That header was built, as `recant-any` in `6fd6fec0`, and the test passed. It was undone as worse than the bug. After a finalize it refused nearly every sound audit, feed and rollback of programs with their own stubs,
  and spared released Go clients only by guessing at them from their user agent.
- **Test:** `TestOverGRPCAnEmptyListWidensNoFilter`, in internal/verify/spec, is expected to fail.
