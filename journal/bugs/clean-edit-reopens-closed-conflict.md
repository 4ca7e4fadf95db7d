# clean-edit-reopens-closed-conflict

- **Found by:** A model tester, on release 0.1.0.
- **Showed as:** After a second rollback had put a record right, each edit of it opened the first rollback's conflict, and `restore` erased the edit.
- **Cause:** An edit made after the targets had left the line counted as open.
- **Fix:** Such an edit opens nothing.
- **Cost:** None.
- **Test:** `TestSpec/intent/an_edit_follows_a_second_run's_rollback`.
