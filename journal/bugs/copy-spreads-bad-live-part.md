# A refill copied a damaged live part

- **Found by:** A model tester, on real processes.
- **How it showed:** Six bytes rotted in a leader's live part, and the other two disks were replaced in turn. All three then had those bytes, so some current values needed the archive.
- **Cause:** Neither end of a copy checked a live part's blocks. Segments, rows, kits and log entries were already checked.
- **Fix:** The sender checks each block, and fails the copy at new damage. It mends its bad parts before it sends them again. The receiver checks each part too, which covers senders of older releases.
- **Second fix:** With the archive down, the sender cannot mend the part, and sends it for the sake of its sound blocks. The receiver mends its own once the archive is back. A restart used to forget that the part was bad, until a read of the block or the scrub. From format 4 the file `live.bad` names the bad parts, for a restart and for the heirs of a split.
- **Cost:** The receiver reads the parts once more. A copy that meets damage sends its rows again. A start opens one more file for each group.
- **Tests:** `TestACopyCarriesNoBadLivePartThatItsSourceCanMend`, `TestTheReceiverOfABadLivePartKnowsItAndMendsIt` and `TestABadLivePartIsStillKnownAfterARestart`, in internal/store.
