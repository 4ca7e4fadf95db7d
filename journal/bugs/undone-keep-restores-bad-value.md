# undone-keep-restores-bad-value

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** After a mistaken `keep` was undone on records edited since, `restore` wrote the bad premium and closed the conflict.
- **Cause:** The undone resolve stayed on the line, so the onset lay after it.
- **Fix:** Settling a targeted resolve reads the version that it replaced. For other rollbacks the key's trail then goes on at that version, so the onset is the bad change again, and the merge is offered again.
- **Cost:** `keep` and `set` read the conflict's line, without its values. A trace's rows have one more shape of span.
- **Test:** `TestSpec/intent/a_keep_is_undone_after_an_edit`, and the two scripts beside it.
