# A creation's key never expired

- **Found by** a model tester.
- **How it showed.** Three days after a record was deleted, the same create with the same key succeeded and wrote nothing.
- **Cause.** A creation was recognized by its record's first version, at any age.
- **Fix.** It has a row, which expires. History counts only above the clock's horizon.
- **Cost.** None.
- **Test.** `TestTheKeyOfACreationExpires` in internal/verify/sim.
