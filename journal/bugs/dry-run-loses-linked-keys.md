# A dry run may leave linked keys out of its counts

Open, with no test yet. The check of the promises saw it on real processes, while the cluster grew:
a dry run of a resolution matched 24 keys, where the list at the same `as_of` had 28 open.

The likely cause, from reading only, is in `conflict/resolve/linked_bulk.go`. A dry run counts a whole set of linked conflicts at one of its keys.
If the set changes between two groups' looks at it, the keys that the first group passed over are counted nowhere.
