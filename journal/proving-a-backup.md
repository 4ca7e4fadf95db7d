# Proving that a backup is true, and that it may go

Testers found four ways in which the status let a restore's backup go while history depended on it, and one in which a forged replica's value was signed into an image. Each time, one node's word or everybody's silence passed for proof.
Only the choices were built. The other options were weighed by reading the code.

## When the backup may go

| Option | Why not, or why |
| --- | --- |
| Ask all voters about the marker for each bundle, and store nothing new | It is all that format 5 allows, and is used there. It misses a folder that every node saw and that is then mounted over, and a standby whose folder is a lagging copy |
| Each replica reads every bundle, and keeps its own progress | No message is needed. But each move, split or new disk would read years of history again, and bring the warning back |
| **The leader's row says for which archive and regions it holds** | Chosen. Each region reads each bundle once |

Regions have no names, and change places at a switch. The row keeps how many nodes the cluster had ever had when the copying began. Numbers are never reused, so a region with none of those nodes is new, and the copying begins again.
The standby is asked by a plain call, as a routed one carries the clock.

**A wrong guess:** that the status can trust any node that answers. One that has yet to hear of a new archive answers for the old one, so its word counts only with the newest layout.

## Whether an image is true

| Option | Why not, or why |
| --- | --- |
| `backup check` replays the pieces in a store of its own | It takes as long as a full restore, and a direct restore does not wait for it |
| The maker runs `verify`'s check of its kits first | That reads the archive all over for each image, and leaves heads and segments to the same disk |
| Two replicas make the same image | They do not checkpoint at the same entry, and pack and compress differently |
| **Other replicas hash the same parts** | Chosen. It costs what the image costs, and sends only hashes |

A witness is ahead of the image, so it follows each head back to the image's stamp, and hashes the index unpacked. The index of the last block has grown since, so the maker holds that one against its own records, which are confirmed.
Questions keep no state, so a witness that fails costs one question. The rows of the hash chain are not confirmed. No answer is read from them, and `verify` does not trust them.

**A mistake on the way:** confirming the rows moved the cursor from which the copy then went on, and the image had no heads. The witness agreed, since it is asked about the maker's files and not about the bytes that were sent. The tests that restore an image caught it.
