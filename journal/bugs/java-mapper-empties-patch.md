# A Java application's mapper dropped a patch's removals

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** With `Include.NON_NULL`, a null in a patch's map was left out, and the patch succeeded.
- **Cause:** The whole patch went through that mapper.
- **Fix:** `Mapper` walks trees, maps and lists itself, and gives the application's mapper only what is left: its classes and single values. A map with annotations counts as a class.
- **The first fix bred four bugs,** which a second tester (a model) found: `java-serializer-sees-empty-tree`, `java-map-class-loses-its-rules`, `java-saves-what-it-cannot-read` and `java-plain-decimals-get-exponent`. It wrote a tree inside a class as raw text, which a serializer's own `valueToTree` could not see. That is gone: such a tree is the mapper's. It also walked annotated maps, and the values of a mapper that needs its wrapping to read them, and it ignored a wish for plain decimals. A third tester found two more in the mended form: a class as a patch lost its root's name (`java-wrapped-patch-spoils-record`), and one ignored name for maps sent every map back through the mapper (`java-map-ignorals-drop-patch-nulls`).
- **Cost:** With a mapper of the application's, each single value in a map takes its own call. A put of a map now keeps its nulls too.
- **Test:** `MappersTest.aPatchKeepsItsNulls`, and the rest of that class.
