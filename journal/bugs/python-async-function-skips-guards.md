# An async function ran outside its edit or transaction

- **Found by:** A model tester, with a script.
- **How it shows:** `await client.edit(async_function)` loses a race on its second save, and raises `version_mismatch` though the first was applied. Given to `transact` and not awaited, such a function saves nothing, with no error.
- **Cause:** The call returned the coroutine as the function's result, and the handle went on working afterwards.
- **Fix:** An awaitable or a generator as the result is a `TypeError`. In both clients a handle refuses to read or save once its function has returned, which also covers other lazy results.
- **Test:** `test_a_function_that_leaves_its_work_for_later_is_refused` and `test_a_handle_ends_with_its_function`, in python/test_runs.py.
