# Over plain gRPC, an empty list in a filter matches everything

- **Found by:** A model tester, from reading the code. **Fixed but for one kind of program.**
- **How it shows:** A program with its own stubs audits an empty list of keys, and gets every change that its token may see. A rollback's selector and a resolution's filter have the same form. HTTP and the project's clients refuse such a list.
- **Cause:** In protobuf an empty list and an absent one are the same bytes.
- **Fix:** After the finalize, the metadata `recant-any` must name each list that a request leaves out. A program that filters by keys says `actors`, and is refused when its keys come out empty. A provider's `clients` and `email_domains` go by the same rule.
- **Left:** Released Go clients and command lines send no such metadata, and their feeds and undos must outlast the finalize. A node knows them by `grpc-go` in the user agent with the content type `application/grpc+proto`. Go stubs that are given a codec or a content subtype send the same bytes, so they are checked only if they send `recant-any`. To end that, a release must drop the clients of 0.3.0.
- **Cost:** Programs with their own stubs must add the metadata before the finalize.
- **Test:** `TestOverGRPCAnEmptyListWidensNoFilter`, in internal/verify/spec. `TestAnEmptyListWidensNoFilterOfGoStubsWithACodec` is expected to fail.
