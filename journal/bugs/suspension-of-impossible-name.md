# Suspending a name with a stray space reported success

- **Found by** a model tester.
- **Showed:** The job went on writing.
- **Cause:** Only the name's length was checked.
- **Fix:** A suspension, a selector and an audit's filter refuse a name that no actor can have. Such a suspension can still be lifted.
- **Cost:** None.
- **Test:** `TestANameThatNoActorCanHaveIsRefused`.
