# Over plain gRPC, an empty list in a filter matches everything

- **Found by:** A model tester, from reading the code. **Open.**
- **How it shows:** A program with its own stubs audits an empty list of keys, and gets every change that its token may see. A rollback's selector and a resolution's filter have the same form. HTTP and the project's clients refuse such a list.
- **Cause:** In protobuf an empty list and an absent one are the same bytes.
- **Fix to try:** Lists in messages of their own, whose presence a node can see. [The header for grants](grpc-empty-prefixes-grant-all-keys.md) does not suit filters, as nearly every request leaves some list out.
- **Test:** `TestOverGRPCAnEmptyListWidensNoFilter`, in internal/verify/spec, is expected to fail.
