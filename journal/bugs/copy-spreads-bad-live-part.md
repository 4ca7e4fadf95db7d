# A refill copied a damaged live part

- **Found by:** A model tester, on real processes.
- **How it showed:** Six bytes rotted in a leader's live part, and the other two disks were replaced in turn. All three then had those bytes, so some current values needed the archive.
- **Cause:** Neither end of a copy checked a live part's blocks. Segments, rows, kits and log entries were already checked.
- **Fix:** The sender checks each block, and fails the copy at new damage. It mends its bad parts before it sends them again. The receiver checks each part too, which covers senders of older releases.
- **Left:** With the archive down, the sender cannot mend the part, and sends it for the sake of its sound blocks. The receiver mends its own once the archive is back. If it restarts first, that waits for a read of the block, or the scrub.
- **Cost:** The receiver reads the parts once more. A copy that meets damage sends its rows again.
- **Tests:** `TestACopyCarriesNoBadLivePartThatItsSourceCanMend` and `TestTheReceiverOfABadLivePartKnowsItAndMendsIt`, in internal/store.
