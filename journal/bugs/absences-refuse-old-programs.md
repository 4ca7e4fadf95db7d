# Reads of absent keys got programs of 0.4.0 refused

- **Found by** a model tester, on real nodes, before any release.
- **Showed:** Once [all work stored those reads](replay-misses-reader-of-absent-record.md), the unchanged Python client of 0.4.0 got `too_large` from the first upgraded node on: for a read set of over 1,000 absent keys, and for a batch that created 900 keys, each with the read set that had found them absent. With 500 keys it passed, and each write stored 499 reads. A narrower token got `forbidden` for an absent key in a wider one's read set.
- **Cause:** That release's manual says that such a key adds nothing, so programs never counted them.
- **Fix:** `readset/absences.go`. A read set holds about 1 KiB of them. A write with no intent keeps as many, and only those that its limit and its token allow. A transaction's checks are all stored, and so is all that work with an intent declares.
- **Not built:** One scan in place of many absences. An ordinary rollback would then flag the write for keys that it never read.
- **Left:** The dropped keys [are now widened](replay-misses-reader-of-many-absent-keys.md). Until all nodes are upgraded, an old node refuses a new client's edit that found over 1,000 keys absent. It also counts a transaction's absent checks on each write, and so refused 900 long ones with 100 writes.
- **Test:** `TestSpec/read_sets/absent_keys`, in internal/verify/spec.
