# A store and a log from the release passed on the word of data/owner

- **Found by** a model tester, attacking the labels during this round.
- **Showed as** a node taking another cluster's unlabelled store and log, mounted inside its own `data/`, after which the sound nodes exited at every start.
- **Cause:** any missing label was written again if another was sound.
- **Fix:** beside a `node.json` with a checksum, an unlabelled log of format 1 is refused, and so is an unlabelled store beside a labelled log. A rebuilt store is labelled as it is made.
- **Cost:** a node whose `data/store/owner` was deleted needs a copy of `data/owner` there.
- **Test:** `TestANodeOpensOnlyItsOwnData`.
