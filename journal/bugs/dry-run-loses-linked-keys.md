# A dry run could leave linked keys out of its counts

Fixed.

- **Found by:** The check of the promises, on real processes while the cluster grew. A dry run of a resolution matched 24 keys, where the list at the same `as_of` had 28 open.
- **Cause:** A dry run counted a whole set of linked conflicts at one of its keys. If the set changed between two groups' looks at it, the keys that the first group had passed over were counted nowhere.
- **Fix:** Each key that passes the filter is counted by its own group, once, as resolved or as skipped. Only the keys that come along without passing it are still counted at one key of the set.
  So a set that changes during the dry run may have keys in both counts.
- **Test:** `TestADryRunCountsEveryLinkedKeyWhileSomeChange` in internal/verify/sim, which counted 127 keys of 128 before.
