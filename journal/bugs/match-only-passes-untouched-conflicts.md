# match-only-passes-untouched-conflicts

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** `--actor X --match only` passed conflicts with no later actor at all, so a bulk `keep` kept pure bad values.
- **Cause:** An empty list has no other name.
- **Fix:** `only` needs at least one of the names.
- **Cost:** None.
- **Test:** `TestSpec/resolves/no_names`.
