# A later replay forgot an earlier one's write

- **Found by:** a tester (a model).
- **Showed:** A replay that lacked one function showed another no hold, and paid 700.
- **Cause:** It knew of a new write only by running its step again.
- **Fix:** A replay writes only open conflicts. Work that would change any other record stays open, with all that came after it. Nothing is settled after work whose function is missing. [The design](../replay-only-conflicts.md) has the reasons.
- **Cost:** Two applications can no longer replay interleaved work in turn.
- **Test:** `replay.TestNothingIsSettledAfterWorkWhoseFunctionIsMissing`.
