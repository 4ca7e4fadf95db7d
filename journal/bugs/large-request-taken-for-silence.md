# A large request on a slow link dropped its connection

- **Found by:** A model developer, who noted it beside the same bug in replies.
- **How it showed:** Over 1 MB a second, a call with a request of 6 MiB failed after a second, with every other call to that node.
- **Cause:** The ping that checks on a late call queued behind the request.
- **Fix:** One failed ping is excused for each 64 KiB that may be ahead of it, while the node answers on another connection.
- **Cost:** A busy connection to a node that is cut off, and with which there is no link, is given up a second later.
- **Test:** `TestALongRequestOnASlowLinkIsNotTakenForSilence`.
