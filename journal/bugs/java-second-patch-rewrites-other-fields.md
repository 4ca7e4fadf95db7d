# A Java transaction's second patch rewrote other fields

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A number became text, and an empty list vanished.
- **Cause:** The merged value was written again by the application's mapper.
- **Fix:** That mapper [never sees a tree](java-mapper-empties-patch.md).
- **Cost:** None.
- **Test:** `MappersTest.whatWasReadIsSavedAsItWas`.
