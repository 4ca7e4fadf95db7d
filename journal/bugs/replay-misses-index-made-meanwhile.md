# An index that was made during a replay escaped its check

- **Found by:** a tester (a model), before any release of this design.
- **Showed:** A count by the new index missed a record that the replay then moved.
- **Cause:** Indexes were read when the batch was loaded.
- **Fix:** They are read again just before each write, and the batch is loaded again if they have changed.
- **Cost:** An index that is made, built and used between that read and the commit still escapes.
- **Test:** `replay.TestAnIndexThatIsMadeDuringAReplayCounts`.
