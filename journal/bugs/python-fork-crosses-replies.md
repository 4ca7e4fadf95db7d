# Forked Python processes read each other's replies

- **Found by** a model tester.
- **How it showed.** Workers of a `multiprocessing.Pool` got other keys' records, and versions for writes that were refused.
- **Cause.** A child inherited the client's idle connections, and its lock.
- **Fix.** Both belong to one process ID. A child closes its copies and makes its own.
- **Cost.** None.
- **Test.** `test_a_child_has_connections_of_its_own` in python/test_recant.py.
