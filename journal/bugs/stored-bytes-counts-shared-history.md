# After splits, `stored_bytes` counts shared history once for each heir

- **Found by** a model tester, before any release. **Open.**
- **Showed:** After two rounds of splits, one node reported 153 MB, and its groups' files took 35 MB. After a direct restore, one round likewise raised "alone has about 129 MiB" to 257.
- **Cause:** `Store.StoredBytes` adds up the groups' columns and live state. Heirs share sealed files as hard links, and no column knows which.
- **Also:** By the code, the same sum decides that a store has outgrown its memory, and what room another node would need. So a node may bypass the system's cache sooner than it has to. That was not measured.
- **Why it is not fixed:** The sum must not read the disk, and a column keeps only its last 64 segments in memory. So the shared size would have to be stored at a split, and kept through evictions, refills and moves.
- **Test:** `TestStoredBytesCountsSharedHistoryOnce`, in internal/tools/backup, is expected to fail.
