# Promises that grew weaker by release 0.3.0

A comparison of 0.3.0's manual with earlier ones found 17 promises that had been weakened. This page says what became of each. It rests on the linked pages and on reasoning, not on new runs.
*Stays* means that the stronger promise conflicts with a more important one, or cannot be kept. *Left* means that the code could keep more than it does.

| | The weaker promise | State | Why, or where |
| --- | --- | --- | --- |
| 1 | A trace has no fixed bound on its memory and time | Left | Its pools follow `--cache`. The index of tainted keys under a scanned prefix [has no bound](../docs/rollback.md), and was not moved to disk |
| 2 | Background work yields, and the scrub falls behind | Restored in part | [Every class gets a share](bugs/last-reserves-get-nothing.md), and [the scrub keeps up](bugs/scrub-falls-behind.md). Work still takes idle cores |
| 3 | A provider's known keys last an hour in an outage | Stays | Otherwise [a withdrawn key works for as long as the outage lasts](bugs/withdrawn-key-outlasts-outage.md) |
| 4 | Revoking a subject also voids a provider's next minute, and what an operator handed out | Stays | Otherwise a revoked user keeps a token [that a fast clock dated](bugs/token-after-revocation-is-void.md), or [one that they issued](bugs/issued-tokens-outlive-their-issuer.md) |
| 5 | A revocation takes two seconds, and a wrong vouch can lift it | Stays | It is the time for which a node that is cut off may go on. See [wrong-vouch-lifts-orders](bugs/wrong-vouch-lifts-orders.md) for the vouch |
| 6 | A node that reaches too few keepers serves nothing | Stays | Otherwise [it accepts revoked tokens](bugs/split-accepts-revoked-token.md) |
| 7 | Order without a token has exceptions | Stays | Clocks that cannot be compared drift apart. A token or a declared read [needs no clock](time.md) |
| 8 | A code speaks only for its own attempt | Stays | No node can tell [a repeat without a key](bugs/repeat-meets-lasting-refusal.md) from a second caller |
| 9 | The boundary of the fault model | Restored in part | [Four cases are closed](fault-boundary.md), and that page shows why the others cannot be |
| 10 | Two of three can be up and serve nothing | Left | [A known issue](bugs/two-of-three-up-serve-nothing.md) |
| 11 | A vouch refuses a gap, and pauses all shards | Stays | A vouch for one group could [hide writes](bugs/split-hides-writes-since-partial-vouch.md), so it is now [one plan for all](recovery.md) |
| 12 | A feed can repeat at a gap, `from_now` fails in an outage, and many feeds look less often | Stays | History has changed at a gap. A start that [is guessed](bugs/follow-from-now-starts-late.md) misses changes, and [eager feeds starve writes](bugs/waiting-feeds-starve-writes.md) |
| 13 | Units need every shard, and large ones are not undone | Stays in part | A unit is [undone whole or not at all](undo-as-a-unit.md). A rollback is now cancelled for its size only past 20 million changes |
| 14 | Resolves wait for the rollback's end, and fewer conflicts merge | Stays | A resolve before the end would race the revert, and the refused merges would keep a bad value or divide a transaction |
| 15 | `--previous` reads no old files, and the signing key ends with the authority | Stays | `verify` reads them. Otherwise [a removed node's folder signs evidence](bugs/old-folder-signs-evidence.md) |
| 16 | An edit may be shown a value that is never saved; an import stops at a bad row; pages are smaller | Stays | Such a run saves nothing. An import [guesses nothing](strict-import.md). A page must fit a stock gRPC client |
| 17 | A large undo takes longer | Left | It is a matter of speed. The run with 2 billion records [has not been repeated](true-size.md#two-billion-records) |
