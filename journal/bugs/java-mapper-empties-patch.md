# A Java application's mapper dropped a patch's removals

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** With `Include.NON_NULL`, a null in a patch's map was left out, and the patch succeeded.
- **Cause:** The whole patch went through that mapper.
- **Fix:** `Mapper` walks trees, maps and lists itself, and gives the application's mapper only what is left: its classes and single values. A tree inside such a class is written as it is.
- **Cost:** With a mapper of the application's, each single value in a map takes its own call. A put of a map now keeps its nulls too.
- **Test:** `MappersTest.aPatchKeepsItsNulls`.
