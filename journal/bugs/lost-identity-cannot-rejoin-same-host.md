# A machine that had lost its identity could not take its own place

- **Found by** a model tester, in a cluster of three. The join was refused until the old node was removed, and the removal until a node had joined.
- **Cause.** Only a removed node's address was free.
- **Fix.** A dead node's is free too, and the refusal says so. Peers check the name in a certificate, so none takes the new node for the old.
- **Cost.** None. The join still has to wait for `--replace-after`.
- **Test.** `TestANewNodeTakesTheAddressOfADeadOne`.
