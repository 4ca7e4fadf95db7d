# Running an import again

The first import created records one batch at a time. Run again after an interruption, it reported every loaded row as `exists`,
and with `--overwrite` it added a version to each.

## How a rerun knows what is done

| Option | Result |
| --- | --- |
| A progress file beside the input | Only reasoned about. It needs somewhere to write, does nothing for a pipe or a corrected file, and the batches in flight still need another answer |
| An idempotency key made from the row | Only reasoned about. Overwrites are remembered for just ten minutes. Creations are remembered for ever, which is worse: roll an import back, load the corrected file, and the unchanged rows report success and stay deleted |
| The importer reads each record and compares | Built. Overwrites ran at 76,000 (CSV) and 110,000 (JSON) rows a second against the client's 164,000 |
| The leader compares, with `if_changed` | Chosen. It already has the value in hand, so there is no read, and no race with the interrupted run's last writes |

Comparing with the record works only if a key comes once. With `a=1` and then `a=2`, each rerun would write both. Letting the last
row win needs a pass over the whole file first, which a pipe does not allow, so a repeated key is refused and `--replay` opts out.

The crash test found a gap in the first version. When a node died during a rerun, a row's first attempt lost its reply and the second
was rejected. The client rightly calls that an unknown outcome, and the import stopped. Such rows were then sent once more, which was a mistake: see bugs/import-applies-row-twice.md.

## Speed

The machine's load average was between 40 and 130 throughout, and single turns differed by a factor of two, so the forms took turns
on one cluster. Right after the change to `if_changed`, the in-process benchmark still gave 70% and 77% for overwrites, and three turns
on real processes gave 77% for new JSON records. Nine turns gave 92% to 105%. But a dry run showed one reader goroutine reaching only
230,000 rows a second, too near what the cluster takes. Decoding each chunk on four goroutines raised that to 340,000. docs/import.md
has the last figures.

Two things were slower than guessed. Choosing column types ran regular expressions over text cells, and was 40% of the reader's time
for 50,000 rows. And `bufio.Scanner` searches its whole buffer again after each 4 KiB that the text decoder hands over, so an endless
line took 8 s to refuse.

## Column types

Storing every cell as text loses nothing, but makes premiums strings. Typing each cell alone makes one postal code a number and the
next a string. So a column gets one type, from the first 5,000 rows, and doubt stops the import. The weak point is a column whose
first leading zero comes later: the earlier rows are already numbers by then. `--dry-run` finds it. These were reasoned, not measured.
That weak point has since been closed: see bugs/import-late-code-splits-column.md.
