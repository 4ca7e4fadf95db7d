# Segments of a later format were deleted as damage

- **Found by** a model tester, on release 0.1.0.
- **Showed as** a node replacing four segments whose version byte was 2.
- **Cause:** the header's magic and version were compared as one string.
- **Fix:** a column whose newest segment, in its checkpoint or after it, has the right magic and a later version fails the start. A version that one flipped bit explains, in a file that fails its checksum, is still repaired.
- **Cost:** one more small read for each column at a start.
- **Test:** `TestASegmentOfALaterFormatIsRefusedAndNotRepaired`.
