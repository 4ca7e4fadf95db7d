# A split's preparation outlasted its heirs

- **Found by:** A model tester, in one run with a delayed disk.
- **How it showed:** After a recovery was called off, a group prepared its heirs again, and the split cancelled that. The division then failed once, and callers waited for a whole one. Only that failure kept the heirs from lacking their older heads.
- **Cause:** A second `PrepareHeirs` deleted the first one's heirs, but left the note that they were prepared.
- **Fix:** It first abandons the preparation before it.
- **Cost:** None.
- **Test:** `store.TestAPreparationThatFailsVoidsTheOneBefore`.
