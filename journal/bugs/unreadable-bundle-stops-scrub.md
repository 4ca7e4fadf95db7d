# One refused bundle stopped the scrub for good

- **Found by** a model tester, whose mock bucket gave 403 for one object and then lost a later one.
- **Showed as** `recant_archive_bundles_bad` at 0 after six passes' time. Nothing named the lost bundle.
- **Cause:** the scrub took any error but "missing or altered" for an outage, and began again at the same bundle.
- **Fix:** if the archive answers for its marker and not for a bundle, twice in a row, that bundle is recorded as bad and the pass goes on (`Archive.Check`).
  A quick refusal now fails only that bundle's reads for the next second, and not the whole archive's.
- **Cost:** four requests for each such bundle, at every recheck. It is not uploaded again, since a locked bucket would keep every upload.
- **Tests:** `TestTheScrubGoesOnPastBundlesThatAreRefused`, `TestARefusedBundleFailsNoReadOfAnother`.
