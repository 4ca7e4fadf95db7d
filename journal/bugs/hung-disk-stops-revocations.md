# A node whose disk hung stopped hearing of revocations

- **Found by** a model tester.
- **Showed:** With its disk frozen, a node took every write of a revoked token.
- **Cause:** The goroutine that polled also saved the copy, and writes were let in however old the last poll was.
- **Fix:** The copy is saved by a goroutine of its own, and [every call needs a confirmed policy](stall-at-start-accepts-revoked-token.md).
- **Cost:** None of its own.
- **Test:** `TestAHungSaveStopsNoRevocation`.
