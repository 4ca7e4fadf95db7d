# A step of replacing the authority let every user read node.json

- **Found by** a model tester, on release 0.1.0.
- **Showed as** mode 644 after `recant authority trust`.
- **Cause:** the file was written anew under the caller's umask.
- **Fix:** `node.json` and `join.key` are always written with mode 600, and keep their owner, so root can run the step for the service's user. A start takes away a mode that lets everyone in.
- **Cost:** none.
- **Test:** `TestOnlyItsOwnerMayReadAnIdentity`.
