# 1200.00 in a Java tree was saved as 1.2E+3

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** A `BigDecimal` that was put into a record's tree lost its scale.
- **Cause:** The trees came from Jackson's shared factory, which strips zeros.
- **Fix:** They come from one that does not.
- **Cost:** None.
- **Test:** `MappersTest.aDecimalThatIsPutInATreeKeepsItsScale`.
