# An undone rollback goes on flagging new work

Open. A tester (a model) found it. A good job is rolled back by mistake, that is undone, and its conflicts are kept. Work that reads a restored record is still flagged and marked.

A revert that restores a target is tainted, and its key is not listed, so no `keep` reaches it. Write each such record again with `overwrite`, and no declared read of it.

A fix is to list a reverted key whose target returns. That changes the stored trace and the meaning of every list, so it needs a format.

Test: `replay.TestARollbackThatWasUndoneCanBeClosed`.
