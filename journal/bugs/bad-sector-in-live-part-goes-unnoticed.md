# A read that met a bad sector did not have its live part mended

- **Found by:** A model tester, reading the code.
- **How it showed:** In a unit test. Below the floor, those current values would have needed the archive until the next scrub.
- **Cause:** A read marked a part as bad for a wrong checksum, but passed over a range that could not be read.
- **Fix:** That marks it too, and a sweep builds it again.
- **Cost:** A passing fault has a sound part rewritten.
- **Test:** `live.TestAReadMarksAPartWithABadSector`.
