# Python's editor let an older whole read excuse a part that came back empty

- **Found by:** A model tester, on real processes.
- **How it showed:** An edit read an old version whole, read one field that the present version lacked, and put that empty part back with the field added. All other fields were erased.
- **Cause:** An empty part was taken for a read with `values=False`, over which any whole value may be put. Go tells the two apart.
- **Fix:** A part notes whether a value was asked for.
- **Cost:** None.
- **Test:** `test_an_older_whole_read_does_not_make_up_for_a_part`, in python/test_recant.py.
