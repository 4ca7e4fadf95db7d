# A signed restore accepted exchanged rows, and a damaged manifest

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Also `manifest-bit-flip-drops-rows`. With a group's rows exchanged for an older backup's, or one bit of the manifest flipped, `backup check` and `restore --signed-by` passed, and rollbacks and retry records were lost.
- **Cause:** The list of rows lay outside the signed checkpoint, and the manifest had no checksum.
- **Fix:** Nodes hash the pages of rows as they hand them out, in a signed cursor, and sign the result. The checkpoint says that those signatures are needed, so they cannot be stripped. The manifest has a checksum.
- **Cost:** One signature for each page of rows, and about 400 bytes of manifest for each group. Backups by the command of 0.1.0 cannot gain the guard.
- **Test:** `TestForgedRowsAreRefused`, `TestNoFlippedBitInAManifestPasses`.
