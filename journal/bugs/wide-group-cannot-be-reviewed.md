# A group with a long list of names could not be picked out over HTTP

- **Found by:** a model tester.
- **How it showed:** a later edit of 1,000 fields made a group whose filter got status 431. The console's Review page said that the node could not be reached.
- **Cause:** a list of conflicts took its filter only in a GET's query. A request's headers may be 32 KiB, and each of a group's lists 64 KiB before it is escaped. The console took the plain 431 for a gateway's reply.
- **Fix:** the list and the groups also take their filter in a POST, which the console uses. Raising the limit was no cure: headers are read before the caller is known, so 16,384 connections with no token could hold gigabytes.
- **Cost:** two more routes.
- **Test:** `TestAGroupWithManyFieldsIsReviewed` in internal/api/console.
