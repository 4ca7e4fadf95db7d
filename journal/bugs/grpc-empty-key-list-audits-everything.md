# Over plain gRPC, an audit of no keys answers with every change

- **Found by:** A tester (a model). It is open.
- **How it shows:** A program with its own stubs sends `Audit` with a list of keys that came out empty, and gets every change that its token may see. HTTP and the project's clients refuse such a list.
- **Cause:** Protobuf writes nothing for an empty list. So the request is, byte for byte, the audit with no filter on keys that the manual defines. The tester's request has no bytes at all.
- **Why it stays:** A node is given only those bytes and the metadata, so whatever it does to the slip it does to the sound call.

  | Option | Verdict |
  | --- | --- |
  | Demand `recant-any` of reads, as of rollbacks | [Built, and undone](grpc-empty-list-widens-filter.md): it refused nearly every sound audit and feed of programs with their own stubs |
  | Refuse only an audit with no filter at all | It refuses the export of everything, and still passes `prefix` or `from` beside an empty list |
  | A new field whose presence shows, such as a list in a message | It protects only programs that are changed to use it, and those can as well check their list |
  | Retire `keys` for such a field, or change its type | It refuses or misreads every released program that names keys |

  So it can end only in a version of the protocol that drops the present programs. Nothing is changed by it, and it shows nothing that the token may not see.
- **Test:** `TestOverGRPCAnAuditOfNoKeysShowsNothing`, in internal/verify/spec, is expected to fail.
