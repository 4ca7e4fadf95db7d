# A condemned live part was read again after a restart or a split

- **Found by:** A model, reading the code.
- **How it showed:** In a unit test. A part whose checksums are right, and which the scrub had found to differ from history, was believed again if the group was reopened before a sweep had replaced it.
- **Cause:** The mark was only in memory.
- **Fix:** Its file is durably deleted. A missing part was already taken for a bad one.
- **Cost:** One sync of the folder. No format changes.
- **Test:** `live.TestACondemnedPartIsNotReadAfterASplitOrALossOfPower`.
