# field-names-crash-loop

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** One 0.8 MiB value with a long name above 50,000 members ran each leader out of memory in a merge's dry run, again after every restart.
- **Cause:** Every leaf's full name was built and kept, 15 GB in all.
- **Fix:** A field's name is at most 1 KiB and a list of names 64 KiB, with `(more)` for the rest. A conflict's paths, a group's reply of buckets and a preview's counts are bounded by their bytes, and a long parent is hashed once.
- **Cost:** A filter cannot name a field that was left out.
- **Test:** `TestAProfileIsSmallWhateverTheNames`, `TestOnlySoManyPathsAreHeld`.
