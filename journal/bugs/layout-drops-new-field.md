# A field of the layout could be dropped with no error

- **Found by:** A review of the code. No release is known to have met it.
- **How it showed:** `Amend` took an edit of `PartitionedAt`, `InheritedEpochs`, `Branches` or `BranchTerm` alone for no change. An edit of `Recoveries` beside another was kept by the leader and never sent, so peers held one version with other contents.
- **Cause:** `Amend`, `Changes`, `Since` and `With` each listed the fields that they carried.
- **Fix:** They now list only the exceptions: what is fixed within an epoch, which `Amend` refuses to change, and what is sent in parts. Every other field is compared and sent whole.
  A struct of settings inside `Layout` was weighed too. A field that was put beside it would still have been dropped, and the stored order of the fields would have changed.
- **Cost:** An amendment encodes the small fields twice. What nodes store and send has the same names as before.
- **Test:** `TestAnEditOfAnyFieldReachesPeersOrIsRefused`, in internal/base/cluster, finds the fields by reflection. Without the fix it fails for ten of them.
