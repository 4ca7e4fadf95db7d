# A path passed over the version that an overwrite read and replaced

- **Found by:** A model tester, in 2 of 109 random histories.
- **How it showed:** An `overwrite` declared two tainted reads, of which the second was the version that it replaced. The conflict's path went to the first, though the manual says that the replaced one is taken.
- **Cause:** The path took a change's reads in order. Only `if_version` puts the replaced version first.
- **Fix:** The path tries the replaced version first whenever the change declared it.
- **Not changed:** `because`. It is defined as any tainted version that the change read, and no step of a path depends on it. So stored traces stay right.
- **Test:** `TestAPathTakesTheVersionThatAnOverwriteReplaced`, in internal/verify/sim.
