# A gateway's 404 was taken for lost history

- **Found by:** A model tester.
- **How it showed:** It raised `RecantArchiveLostHistory`.
- **Cause:** The library makes up `NoSuchKey` for any 404.
- **Fix:** Only S3's own XML says that an object is missing. Any other 404 is an outage.
- **Test:** `shelf.TestOnlyTheBucketsOwn404SaysThatAnObjectIsMissing`.
