# Splitting a few groups into hundreds multiplies the disk that they use

- **Found by:** A model, while timing summaries after splits.
- **How it shows:** A local cluster with 5.5 million changes grew from 2.6 GB to 30 GB when its 6 groups became 512. It was seen once.
- **Likely cause:** An heir links to its parent's finished files, but takes its own copy of each open segment. This has not been confirmed.
- **Meanwhile:** Create a cluster with the groups that it will need, or double them once at a time and watch the disks.
- **Test:** None yet.
