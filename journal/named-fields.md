# Reading named fields

## Problem

A rate job fetched 28.6 MB for the 1.3 that it wanted. Reads and their replies were the largest part of a change's cost, and a prototype
that sent two fields carried 1.15 times the rate, or 1.30 with versions alone.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where a value is cut down | On the replica, where it is cached, and only as far as the last named field. The rest is then never fetched from memory | On the called node, which format 2 must do, as its replicas refuse the new fields. That saves only the caller's bytes |
| How a field is named | As audits and conflicts name it, so a name from one can be pasted into a read | JSON Pointer, which would be a second spelling. Nothing else in the product goes inside arrays |
| A field that the record lacks | Left out, with any parent that is left empty. A value that is no object gives `{}` | `null`, which is a value, and deletes the field if it is patched back |
| How the Go client asks | A `Projection` with the same four reads | Variadic options, which would break programs that hold a client in an interface of their own |

**A part must not be saved as the whole.** A node cannot tell a put of two fields from a deliberate one. So replies mark such records `partial`, and
whatever can follow a value from its read to its save refuses: edits in both clients, a Python `put` of the dictionary itself, and an import of a scan's output.
A plain `Put` in Go or through HTTP has only the mark.

**A small reply can be much work.** Rounds of a read were bounded by the reply's bytes, so 10,000 versions of 1 MiB records would have been one turn. A round now also ends once
it has gone through 16 MiB of whole values, and those count towards a caller's large reads.

A read of versions alone still builds a value that is not cached. It could stop at the revision, but the write that usually follows needs the value.

## Result

One short pair of `standard`, with 300,000 records and 130,000 changes offered for 12 s, on six cores of a busy machine. Both held every gate, so this shows no limit of either.
With `--two-fields` the nodes took 39.0 µs a change and the drill 15.7, against 40.5 and 19.4. That is less than the prototype promised: people's reads and the export still send whole values.

## The whole drill

`standard` with `--two-fields` at `66d5457`, on six cores, with 130,000 offered and every answer checked, carried 118,199, 123,253 and 120,623 changes a second.
Each run dropped work, and one had a staff p99 of 352 ms, which was not explained. The host's withheld time and the drill's CPU were not kept.
