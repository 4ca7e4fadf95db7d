# curl drops a partition's braces, and no page said so

Fixed, in the manual.

- **Found by:** A model tester. Without `-g`, curl takes `{c9}` for a list of one, and asks for `customer/c9`.
- **Fix:** The pages on the API and on partitions say so, and the examples that have a key in their path use `-g`.
- **Turned down:** Refusing a key with no braces under a partitioned prefix. The node cannot tell it from one that was meant, and earlier releases take such keys.
- **Test:** `docs.TestCurlIsToldToKeepTheBracesOfAKey`.
