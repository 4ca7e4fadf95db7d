# After a vouch, the fault suite cut the wrong links

- **Found by:** The long form's seed 2, as transactions and recoveries were added to it. It is a bug in the suite, and not in the store.
- **How it showed:** After "power cut and a vouch", an isolated node acknowledged 129 writes, and `minority-refuses` failed. In another round, cutting off one node also parted the other two.
- **Cause:** The suite gave each node a layout with the addresses of its own proxies. A recovery hands one node's layout to all, so every node then dialled through that one's proxies, and reached it through none.
- **Fix:** In rounds with no script, with transactions or with a gap, all nodes have the same layout. Each has one proxy in front of it, which finds the dialling process in `/proc`.
- **Cost:** Up to about 20 ms for each new connection between nodes, in those rounds. Their lost and duplicated packets strike every link, and not only the victim's.
- **Test:** `TestShortFormAcrossAGap` uses those proxies. `go run ./cmd/recant-faults --transactions --seed 2 --faults 8 --per-round 8` draws the faults that showed it.
