# Seen once at size, and not repeated

None of these runs has been made again, so none is shown to be cured.

| Run | What was seen | Likely cause, which is fixed |
| --- | --- | --- |
| [72 machines](undo-at-full-size.md#the-old-questions) | An emptied node took 163 s to vote | [Its copies rested](bugs/first-copies-rest.md). They also seem to have carried all history, which is not explained |
| The same | 30 groups at a time changed leader, with no fault | [A return dropped all relief](bugs/one-return-moves-leaders-everywhere.md) |
| [Nine machines](nine-machines-again.md) | A zone's return slowed jobs for up to 20 s | [It was taken for slow](bugs/returning-zone-is-taken-for-slow.md). A stop of 3 s is not explained |
| An undo of 22 million keys | Other traffic fell under 4,000 changes a second, and memory rose by 6 GB | [The last reserves got nothing](bugs/last-reserves-get-nothing.md) |
| [18 small machines](true-size.md#twenty-minutes) | A node was killed for its memory while a zone was cut off | [Old rollbacks each built the index](bugs/old-rollbacks-each-build-the-index.md) |
| The same | 320 exports at once timed out | [They read whole chunks](bugs/exports-read-whole-chunks.md) |
