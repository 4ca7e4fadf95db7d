# The Python client believed a gateway's error page

- **Found by** a model tester.
- **How it showed.** A proxy's 504 for an applied write was raised with the proxy's own code, or as `TypeError` or `UnicodeDecodeError`.
- **Cause.** Any JSON with `error` was taken for a node's.
- **Fix.** A reply counts only with `Recant-After` and, for an error, one of the API's codes. Anything else is `outcome_unknown`, and is sent again.
- **Cost.** A proxy must pass `Recant-After` on.
- **Test.** `test_a_proxys_page_leaves_the_outcome_unknown` in python/test_recant.py.
