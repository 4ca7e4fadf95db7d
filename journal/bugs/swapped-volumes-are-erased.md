# Swapped volumes were erased

- **Found by** a model tester, on release 0.1.0.
- **Showed as** six nodes, each started on its neighbour's volume, deleting every replica within three seconds.
- **Cause:** a node dropped each replica that its layout did not list, and the data did not name its node.
- **Fix:** the labels refuse the volume. For unlabelled data, a replica is dropped only after a listed holder has confirmed that its own history begins with this one's (`replica/leaving.go`), and the data gets no label until its groups have accepted it, so the volumes can be put back.
- **Cost:** one call between peers for each dropped replica, `Copies.Covers`. A replica stays on the disk while no holder can answer.
- **Tests:** `TestANodeOpensOnlyItsOwnData`, `TestSwappedVolumesWithNoLabelsLoseNothing`.
