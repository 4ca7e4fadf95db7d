# Edits as byte deltas

## The problem

A typical record is 2 KB and a typical edit changes one to three fields. History has room for about
300 bytes a change, so an edit cannot be stored as a full copy. The starting design stored the RFC 7396
merge patch. That has three faults:

- Merge patches do not always fold. "Delete `a`", then "set `a.b`", has no single merge patch, because
  the result must lose the old members of `a`. Deleting a member and adding it again also moves it.
- A merge patch cannot set a member to null, reorder members or change part of an array, so many puts
  would have no small form.
- Every read of a value would parse JSON once for each stored patch.

These are arguments. Storing merge patches was not built or measured.

## The choice

The leader turns each edit into a list of (keep, drop, insert) on the compact text, once. Followers
and readers never parse. Applying one to 1 KB took 50 ns, and folding two took 80 ns.

An edit's header is two varints, or three if the length changes, so replacing digits in place costs two
or three bytes plus the digits. A copy-from-anywhere format such as VCDIFF would also catch moved text,
but needs an offset for each copy and a search to fold. It was only reasoned about.

## Finding the place to edit

`go test -bench 'Patch|Splice' ./internal/base/jsondoc`, over 200 different records of about 2 KB, on a shared
32-core AMD EPYC machine. Other work ran beside it, so the table gives the median and range of three runs, in µs.

| Scanner | First member | A third of the way in | Last member |
| --- | --- | --- | --- |
| `jsontext.Decoder`, with its checks off | 0.15 (0.12–0.15) | 1.3 (1.3–2.2) | 3.8 (3.1–3.9) |
| Own scanner, a loop for each string | 0.19 (0.13–0.20) | 1.2 (1.2–1.3) | 3.4 (3.1–3.6) |
| Own scanner, a word a step, counting quotes | 0.18 (0.18–0.19) | 1.2 (0.9–1.2) | 2.3 (2.2–3.0) |

The first row is a lower bound: it only finds one top-level member. The others also parse the patch,
descend into objects and, in the last column, make three edits.

The guess was that any scanner that skips validation would beat the decoder several times over. It was wrong:
the first one only drew level. Counting quotes a word at a time gained about a third on a whole record,
which is little more than the noise, and it is what we kept. Stopping at the last patched member matters
more than the scanner does.

The scanner has since come to take 64 bytes a step ([work-for-a-change.md](work-for-a-change.md)).

The patch is parsed once into a flat tree and each object's members are sorted, so the worst cases stay
near linear: 80,000 members all patched take about 80 ms, and 1 MB under 99 levels about 2 ms.

## Puts

A put is compared with the old value as bytes: trim the common head and tail, then after each difference
look for the nearest 16 bytes that both sides share. Three changed fields take 1.2 µs and give a 17-byte
delta; two unrelated records take 18 µs. A diff that walks the JSON was only reasoned about: it would need
this same fallback for arrays and long strings. A patch's new value goes through the same comparison, so
appending to an array stores only the new element.

The search stops after 48 KiB of differing bytes, and the rest is stored as new. Without that bound, two unrelated
values of 950 KB held the group's write lock for 98 ms, and with it for 2 ms (`BenchmarkDiffOfLargeUnrelatedValues`).
