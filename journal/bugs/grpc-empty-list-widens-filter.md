# Over plain gRPC, an empty list in a filter matched everything

- **Found by:** A model tester, from reading the code.
- **How it shows:** A program with its own stubs audits an empty list of keys, and gets every change that its token may see. A rollback's selector and a resolution's filter have the same form. HTTP and the project's clients refuse such a list.
- **Cause:** In protobuf an empty list and an absent one are the same bytes.
- **The difficulty:** No fix keeps sound programs working. A program that means every key, and one whose list came out empty, send the same request, so a node must answer both alike. Lists in messages of their own would help only once the present fields were refused, and so would [a header like that for grants](grpc-empty-prefixes-grant-all-keys.md). Either would refuse nearly every audit and rollback of every released client, as nearly all leave some list out. A widened filter shows nothing that the token may not see.
- **Why:** Proto3 writes nothing for an empty list, and a program of 0.3.0 sends no metadata about its lists. So each slip below is, byte for byte, a call that the manual of 0.3.0 defines and that must still work:

  | A selector whose list came out empty | Is the same as | Which means |
  | --- | --- | --- |
  | `run`, `keys: []` | `run` | Undo that run |
  | `actors`, `keys: []`, `all_time` | `actors`, `all_time` | Undo all that they did |
  | `actors: []`, `prefix`, `from` | `prefix`, `from` | Take that prefix back to a time |
  | `actors: []` or `keys: []`, `from` | `from` | Take everything back to a time |

  A node that refuses or narrows the left does so to the right. The widest slip has no sound twin, and is refused: an empty list alone, or with only `all_time`. A new field that says "this list is meant" would protect only programs that are changed to set it, and those can as well check their list.
- **Tried:** That header was built, as `recant-any` in `6fd6fec0`, and the test passed. It was undone as worse than the bug. After a finalize it refused nearly every sound audit, feed and rollback of programs with their own stubs,
  and spared released Go clients only by guessing at them from their user agent.
- **Fix:** The same header, for only the two calls that change records: `CreateRollback` and `CreateResolution`. After the finalize they must name each list that they leave open. That breaks older gRPC programs for those calls alone, which is worth it, as a wider undo cannot be seen before it is done.
- **Limit:** In a read, an absent list is no filter, by protobuf's rule. The rows show it, and show nothing that the token may not see.
- **Test:** `TestOverGRPCAnEmptyListWidensNoChange` and `TestOverGRPCAnEmptyListAloneUndoesNothing`, in internal/verify/spec.
