# An index on an array was "ready", and found nothing

- **Found by:** A model tester, acting as a new user.
- **How it showed:** An index on a field that holds arrays, or on `a,b`, was created with no word of warning. Every lookup was then empty.
- **Cause:** A record with no plain value in the field has no row, and nothing counted those.
- **Fix:** An index that is ready is described with `left_out`, from one page of a scan of its field. The command line and the console show it.
- **Not chosen:** Counting during the build. That is exact once and then stale, is zero for an index that is created before its records, and would be counted twice after a split.
  Refusing the index, since sparse fields are sound and later records may differ.
- **Limit:** Only the first 1,000 records are examined, and the answer says so.
- **Test:** `testAnIndexSaysWhatItLeavesOut`, in internal/verify/spec.
