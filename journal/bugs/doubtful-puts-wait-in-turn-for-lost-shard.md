# A batch waited for a lost shard once for each page that its puts declared

- **Found by:** A model tester, in the fix of [own-patch-excuses-partial-page](own-patch-excuses-partial-page.md). No release has it.
- **How it showed:** With a node lost, a batch that also had items for sound shards took 52 s in place of 4.
- **Cause:** The node read what each page had shown, one moment after another, and each read waited for the shard.
- **Fix:** Up to 256 of those reads go at once. A batch with more such pages still waits once for every 256.
- **Cost:** None was measured.
- **Test:** `TestPutsInDoubtWaitForALostShardTogether`, in internal/api/service.
