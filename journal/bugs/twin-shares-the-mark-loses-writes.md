# A copy of a hung node's folder passed for a restart on the same machine

- **Found by** a model tester, who attacked the fix for `node-started-twice-loses-writes`. Writes that the copy acknowledged were lost when the first process woke.
- **Cause.** The boot mark spoke for any folder whose log ended where the node's did, so both ran as one incarnation. The hung process did not answer at its address.
- **Fix.** A process locks the mark while its log is open, and one that finds it locked exits.
- **Cost.** None. There is no lock on Windows, or on a file system without them.
- **Test.** `TestAMarkSpeaksForOneProcessAtATime`.
