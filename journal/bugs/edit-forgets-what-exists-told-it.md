# An edit did not declare what `exists` told it

- **Found by** a model tester.
- **How it showed.** Claims that were marked "already paid" on finding a bad job's payouts were no conflicts when the job was undone.
- **Cause.** A failed condition is a read, and neither client noted it.
- **Fix.** `exists` and `version_mismatch` carry the version that was found, and both editors declare it.
- **Cost.** An error has one more field.
- **Test.** `TestEditDeclaresWhatAFailedConditionToldIt` in client, and `test_an_edit_declares_what_a_failed_condition_told_it` in python/test_recant.py.
