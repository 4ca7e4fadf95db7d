# Harbor's day on separate machines

## The questions

1. **Do the gates hold on separate disks and networks?** One machine has one disk, no round trip, and cores for about 30,000 cold changes a second. Harbor needs 150,000.
2. **Why were 991 machines slow?** Processes on one machine share their cores, so a node that does more than the others borrows theirs, and nothing shows. 200 machines of one core should show it.
