# A replay leaves open work that would write other records

Open. Release 0.5.0 wrote such records, and [often wrongly](../replay-only-conflicts.md). These now stay open, and so does all that came after the first of them:

- work that would change a record which it did not write, as when a charge that was refused goes through;
- work that would give a record a place in an index that it has not had since just before its damage;
- work whose function is missing, or whose inputs are unknown, as after an edit with no intent.

The record that would have changed is not listed, nor are its readers. The report's `why` names it. So one such step in the morning leaves most of a day open until it is resolved. Correct those by hand, resolve the work, and replay again.

The fix is to flag that record and all its readers first, and only then to write.

Tests: `replay.TestWorkThatWouldWriteAnotherRecordIsReplayed` and `policies.TestADayWithArrearsEndsLikeAGoodOne`.
